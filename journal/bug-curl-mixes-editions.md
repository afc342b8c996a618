# The manual's `curl` command mixed two editions of a name

**Found by** an independent test of the clients.

**Symptom.** If the name got a new edition between two runs, `curl -C -` saved the start of one edition and the rest of the other.

**Cause.** Each request resolves the name, and `curl` sends no validator with its `Range`, so the node cannot tell.

**Fix.** The manual has lines for a name that save the `ETag` and send `If-Match`. A bare `curl -C -` still mixes editions.

**Test.** `DocumentedCurlTest.resumedDownloadOfANameNeverMixesEditions`. `PlainCurlTest` runs the bare command, and is expected to fail.

**Cost.** One `HEAD` request, and a file for the `ETag`.
