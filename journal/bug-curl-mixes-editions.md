# The manual's `curl` command mixed two editions of a name

**Found by** an independent test of the clients.

**Symptom.** If the name got a new edition between two runs, `curl -C -` saved the start of one edition and the rest of the other.

**Cause.** Each request resolves the name, and `curl` sends no validator with its `Range`, so the node cannot tell.

**Fix.** The manual has lines for a name that save the `ETag` and send `If-Match`. For a name, the node answers `bytes=N-` without a
validator with 428, which is the form of a resumed download. Ignoring the range was rejected, since a client may skip the bytes that it
has in a 200. So was 416, which `curl` takes for a complete file. A first edition is not exempt: a failed publication can be visible, and
then be replaced under the same number.

**Test.** `DocumentedCurlTest.resumedDownloadOfANameNeverMixesEditions`, `PlainCurlTest` and `NameEndpointsTest`.

**Cost.** One `HEAD` request, and a file for the `ETag`. A bare `curl -C -` of a name fails even if the edition is unchanged, and a player
needs a ticket to seek in one. A client that joins bounded ranges of a name must still send a validator by itself.
