# Recovery from parity is refused for memory

- **Found by** a code review.
- **Symptom.** Of 12 ranges that each need a whole stripe at once, some get retry-later.
- **Cause.** `RangeReader.tryStartRecovery` fails above 1.5 times the read-ahead budget.
- **Fix.** The range tries again every 250 ms, by which other ranges have finished or paused. A fixed timeout of a minute
  still failed 21 of 64 reads in an independent test, so it now restarts whenever another recovery gets its memory.
- **Tests.** `FileReaderTest.concurrentRecoveriesDoNotFailForMemory`.
