# Absent keys get retry-later on slow links and after a fault

**Found by** [the measurements](../docs/performance.md), and an independent stress test.

**Symptom.** On `mixed`, 29% of the absent keys get no not-found within 5 s, and about two thirds get none in the 20 s after a fault.

**Cause.** A not-found needs a first answer and confirmations over other tunnels, each of which waits for the slowest replicas. After a
fault it also waits for dead nodes to time out.

**Open.** No fix was tried. Fewer confirmations would weaken the evidence, and a later deadline would break the promise of an answer within 5 s.

**Test.** `DenialEvidenceTest.absentKeysGetNotFoundOnSlowLinksRightAfterAFifthCrashes` is expected to fail: 32 of 80 keys got not-found.
