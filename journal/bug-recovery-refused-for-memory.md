# Recovery from parity is refused for memory

- **Found by** a code review.
- **Symptom.** Of 12 ranges that each need a whole stripe at once, some get retry-later.
- **Cause.** `RangeReader.tryStartRecovery` fails above 1.5 times the read-ahead budget.
- **Fix.** None. The range would have to wait, and the budget has no timer with which to take memory from a consumer that
  pauses later.
- **Tests.** `FileReaderTest.concurrentRecoveriesDoNotFailForMemory` is expected to fail.
