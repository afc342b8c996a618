# An edition of `LINK/PATH` published all of `LINK`

- **Found by:** an independent test of the clients.
- **Symptom:** `POST /v1/editions` with `editionLink` `LINK/public` got 201, and the name's readers could fetch
  `private/sources.txt`.
- **Cause:** The endpoint used `FileLink.parse`, which discards a path.
- **Fix:** `FileLink.parseWithoutPath` refuses one. `previous`, `GET /v1/names/{id}`, `GET /v1/roots/{id}` and `--hot-link` had
  the same mistake, and use it too. The other callers parse a single URL segment, or links that a node returned.
- **Test:** `NameEndpointsTest.linkWithAPathGets400AndPublishesNothing`.
