# The manual's `curl` command mixed two editions of a name

**Found by** an independent test of the clients.

**Symptom.** If the name got a new edition between two runs, `curl -C -` saved the start of one edition and the rest of the other.

**Cause.** Each request resolves the name, and `curl` sends no validator with its `Range`, so the node cannot tell.

**Fix.** The manual has lines for a name that save the `ETag` and send `If-Match`. For a name, the node answers `bytes=N-` without a
validator with 428, which is the form of a resumed download. Ignoring the range was rejected, since a client may skip the bytes that it
has in a 200. So was 416, which `curl` takes for a complete file. A first edition is not exempt: a failed publication can be visible, and
then be replaced under the same number.

**Test.** `DocumentedCurlTest.resumedDownloadOfANameNeverMixesEditions`, `PlainCurlTest` and `NameEndpointsTest`.

**Regression.** An independent test of the clients found that ffmpeg and mpv could no longer open an MP4 with its index at the end.
`NameDownloads` now accepts the request if the node's last response from byte 0 for that URL had the current `ETag`.

**Cost.** One `HEAD` request, and a file for the `ETag`. A bare `curl -C -` of an unchanged name fails on another node, after a restart or after
6 idle hours. For that time, the node's memory has a hash of the URL, also after a sign-out.

**Still open.** Requests do not identify their download. If a second one begins the newer edition, the first can continue with it:
`NameEndpointsTest.interleavedDownloadsOfANameNeverMixEditions` is expected to fail. Refusing both would stop players after each edition.
A client that joins bounded ranges of a name must also send a validator by itself.
