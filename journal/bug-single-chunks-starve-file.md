# Single chunks starved a file

- **Found by** an independent test of reading.
- **Symptom.** `get` exited with 75 while 400 connections fetched chunks at the same node.
- **Cause.** Urgent fetches have no limit, and a bulk fetch was sent only into a short queue.
- **Fix.** Each tunnel always takes one bulk fetch. While many single chunks time out, `InteractiveWindow` keeps only as many
  open as were recently answered, and refuses the others after 1 s. Still open: nothing refuses inserts that exceed the capacity.
- **Tests.** `RequestSchedulingTest.singleChunksDoNotStarveAFile` and
  `SlowDownlinkTest.excessSingleChunksAreRefusedAndTheOthersArrive`. `excessInsertsAreRefusedAtOnce` is expected to fail.
