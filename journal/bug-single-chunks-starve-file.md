# Single chunks starved a file

- **Found by** an independent test of reading.
- **Symptom.** `get` exited with 75 while 400 connections fetched chunks at the same node.
- **Cause.** Urgent fetches have no limit, and a bulk fetch was sent only into a short queue.
- **Fix.** Each tunnel always takes one bulk fetch. Still open: nothing refuses single chunks or inserts that exceed the
  capacity.
- **Tests.** `RequestSchedulingTest.singleChunksDoNotStarveAFile`. `SlowDownlinkTest.excessSingleChunksAreRefusedAtOnce` is
  expected to fail.
