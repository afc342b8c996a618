# An overload of a shared bottleneck persists

- **Found by** an independent stress test.
- **Symptom.** 150 nodes behind one queue refused every fetch 350 s after an overload of 10 s.
- **Cause.** Timeouts take loss for failure, and add dials, tunnels, reroutes and duplicates.
- **Fix.** Links now have a [rate limit](bug-slow-downlink.md), but the cause above remains.
- **Tests.** `SlowDownlinkTest.overloadAddsFewDuplicatesOfSingleChunks` is expected to fail.
  It shows one cause, since the simulator has no shared queue.
