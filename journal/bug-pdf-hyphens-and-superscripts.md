# A PDF's search missed wrapped words, and its text view changed numbers

- **Found by:** an independent test of the clients.
- **Symptom:** "Jean-Paul", "anti-war" and "1914-1918" got "No match" in the text view if they wrapped at the hyphen, and "anti-war" in the page
  view too. The text view showed 10⁶ as "106".
- **Cause:** Both views drop a hyphen at a line end between lower-case letters, and the search required it. The text view kept the line break
  after other hyphens, and joined items regardless of their height and baseline.
- **Fix:** A query's hyphen between letters is optional. The text view adds no space after a word's hyphen or dash, and shows smaller text
  off the baseline as a superscript or subscript.
- **Cost:** A search for "re-sign" also finds "resign", in an EPUB too.
- **Tests:** `PdfBrowserTest.wordsThatWrapAtAHyphenAreFoundInBothViews` and `textViewKeepsSuperscriptsAndSubscripts`.

## Open

The text view shows a wrapped "anti-war" as "antiwar". A PDF draws the same glyph for hyphenation, so keeping it would show "infor-mation".
The test is `KnownIssuesBrowserTest.textViewKeepsTheHyphenOfAWrappedCompound`.
