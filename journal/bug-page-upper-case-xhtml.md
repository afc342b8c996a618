# The page dropped the elements of XHTML with upper-case tags

- **Found by:** an independent test of the clients.
- **Symptom:** After `<?xml`, `<P>one</P><P>10<SUP>2</SUP></P>` and an `IMG` showed "one102", without the image or a notice.
- **Cause:** The XML parser keeps the case of names, and the sanitizer allows only lower-case ones.
- **Fix:** `parseMarkup` converts the HTML names in a document with an `html` root to lower case, for pages and chapters alike.
  This precedes the sanitizer, whose lists are unchanged.
- **Cost:** One more pass over the elements of an XHTML document.
- **Test:** `FigureBrowserTest.xmlWithUpperCaseTagsIsShownWhole`.

**Open.** A second independent test showed that upper-case tags in the SVG and MathML namespaces are still dropped without a notice, so
a fraction of 1 and 2 reads "12". `FigureBrowserTest.xmlWithUpperCaseMathMlKeepsItsFraction` is expected to fail.
