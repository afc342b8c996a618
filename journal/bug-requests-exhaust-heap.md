# Requests within the limits ended a node

- **Found by:** independent tests of reading and of the whole system.
- **Symptom:** `OutOfMemoryError` after 33 unread requests for a large asset, which need no token, after 34 open listings, or
  with 3,500 chunk uploads.
- **Cause:** An asset was read whole for each request. Each edition had its own page cache of 5 MB. Chunk requests, parsed
  headers and queued body parts had no limit across connections.
- **Fix:** Assets are streamed, and editions share 20 MiB of pages. Each kind of request has a
  [limit](../docs/http-api.md#limits). Request heads share a budget. A connection stops reading until its handler asks for
  the body, and drains each response before the next.
- **Cost:** The ninth concurrent search and the 33rd listing wait, and get 503 after 10 s. More than four open editions read
  less far ahead.
- **Test:** `ServerMemoryTest`.
