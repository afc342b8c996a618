# The page's viewers

The archive is mostly books, and the page could not be used to read one. EPUB had no viewer. A PDF was one canvas at a
time, with 6.6 px text on a phone, and a 28 MB scan showed nothing until all of it had arrived. The goal was its first
page in 3 s on `reference`, without weakening the [sandbox](gateway.md).

## The first page of a scan

The obvious guess was that PDF.js only needed range requests without its sequential download. That makes it slower.
Before it reports a document as loaded, PDF.js looks up the last page to check the page count, and for any page it
prefetches all children of the page tree's root. A scanner writes a flat tree and puts each page's dictionary beside its
image, so that is 200 ranges, each a round trip through the tunnels.

The file had 200 JPEG pages and was not linearized. Times are from Enter to the drawn page, in headless Chromium 156 with
a new reader node for each run: 24 nodes on `reference`, on 32 cores with a load average of 53 to 60.

| Option | First page |
|---|---|
| Ranges, three at a time, with PDF.js as released | 35.0 s (1 run) |
| **The same, with the check deferred and the prefetch limited to earlier pages** | 1.50-1.62 s (3 runs, each the file's first fetch); 1.59 and 1.82 s for second fetches |
| Linearize at `put` | Not tried: it changes the published bytes, and helps no saved file. |

PDF.js has no option for either, so `PdfWorkerPatch` adds a condition to two statements while serving the worker. It
fails if a new version lacks them, and a browser test counts the ranges before the first page: the head, the tail and
nothing else. Both are requested before the library has loaded, and the time is now mostly the ticket (0.4 s) and one
round of reads. The sequential download starts after the first page, since search needs it. The page then makes the
deferred check itself, and reopens the file whole if it fails.

A far page still needs every dictionary before it. Page 190, requested right after page 1, took 5.9 s, by which time the
sequential read had finished.

PDF.js's own loader gives up at a failed range. The page supplies the bytes instead, and resumes each read at its offset
for as long as the file is open. After a partition of 90 s, page 190 appeared 13.5 s after the network healed (1 run).
Stalled reads could occupy all of a browser's six connections and make a healthy node look hung, so a PDF uses at most
four, and API calls omit credentials, which gives them a separate pool.

## EPUB

| Option | Why not |
|---|---|
| epub.js or foliate-js | Maven Central had no WebJar of either. Both load a chapter's own markup into a frame, and a policy alone does not stop `preconnect`. Not measured. |
| Unzip in the node | It puts a parser of hostile input into the process that holds the keys. |
| An own ZIP reader on ranges | It would open a large book sooner, but books are mostly under 10 MB, and it is plumbing. |
| **JSZip, and each chapter through the existing sanitizer** | Chosen. Reading the package and its contents takes 60 lines, and there is one sandbox to test. |

Images and fonts become `data:` URLs, which the frame's policy already allowed. `blob:` URLs would have the page's origin.

## A PDF on a phone

Zooming a page to legible text means panning along every line. The text view passes PDF.js's extracted text to the EPUB
reader instead, ten pages to a section, and so gets its search and contents for nothing. It loses figures and tables, says
so, and returns to the same page. Testing only the first page for text left a real book in the page view, because its
cover is a picture; the first three are tested now.

## Encodings and direction

The page does not guess an encoding: a wrong guess among single-byte encodings decodes without an error, and a reader who
does not know the language would not notice. Invalid UTF-8 is a reliable signal, so it asks. Direction is inferred, from the
majority of letters, because `dir="auto"` follows the first one and a Latin heading defeats it.

## Long lists

Rows of a fixed height with an ellipsis made long names identical on a phone, and eliding the middle only moves the problem.
Rows now wrap. They are created in blocks of 100 near the viewport, and the position is saved as a block and an offset.

## Firefox

The hostile fixtures leak in Firefox 153 without the gateway and not through it, as in Chromium. The sanitizer's fuzzer
failed there on its third seed: `<img name="createElement">` shadows that method of the document that it is copied into.
The same seed had passed in Chromium. `name` is now copied for anchors only.
