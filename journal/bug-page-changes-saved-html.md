# The page lost or changed the content of saved web pages

An independent test of the clients found these. `TextBrowserTest.savedPageShowsTheSameTextAsABrowser` covers each row.

| Symptom | Cause | Fix |
|---|---|---|
| A declarative shadow root was absent. | The sanitizer drops each `template`. | `flattenShadowRoots` moves its content into the host and fills its slots, before the sanitizer runs. |
| A `legend` "Dose 1" before "5 mg" read "Dose 15 mg", and `xmp` lost its lines. | An unknown element was replaced by its children. | `fieldset` and `legend` are allowed. `xmp` becomes `pre`, and a form an inert block. |
| Hidden custom elements, hidden forms and closed dialogs appeared. | The same | An inert element takes the allowed attributes. `dialog` is allowed. |
| `rel="preload stylesheet"` and `data:text/css` had no effect. | All of `rel` was compared, and only files were linked. | `rel` is a list of tokens. A data URL is decoded into a `style` element. |
| An image with a decomposed file name was missing. | A ticket URL matches exactly. | After not-found, images and linked sheets are requested in NFD and NFC. |

**Cost:** up to two more requests for a missing file whose name has accents. The frame's policy is unchanged.

## Open

A rule that selects a custom element or a form by its tag does not apply, because the sanitizer creates no element with such a name.
The style sheets of a shadow root are dropped, because they would apply to the whole document. Text that only such a rule hides is shown.
The test is `KnownIssuesBrowserTest.typeSelectorHidesACustomElement`.
