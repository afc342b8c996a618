# All nodes start repair at once

- **Found by** an independent stress test.
- **Symptom.** 150 nodes behind one queue served no fetch from 70 s after the loss of a fifth.
- **Cause.** The grace period of `Puller` has no jitter, and its rate has no ramp.
- **Fix.** Links now have a [rate limit](bug-slow-downlink.md), but the cause above remains.
- **Tests.** `RepairStartTest` is expected to fail.
