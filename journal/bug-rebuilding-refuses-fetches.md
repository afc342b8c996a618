# Rebuilding after the loss of a fifth refuses fetches

- **Found by** the full-scale run, and an independent stress test.
- **Symptom.** 40,040 nodes served 90 to 93% of their fetches within 5 s, and 300 nodes behind one queue 11%.
- **Cause.** Replacement dials start together, and repeated lookups have no duplicate budget.
- **Fix.** Links now have a [rate limit](bug-slow-downlink.md), but the cause above remains.
- **Tests.** `RouterTest.repeatedLookupsStayWithinTheDuplicateBudget` is expected to fail.
