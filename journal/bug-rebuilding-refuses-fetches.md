# Rebuilding after the loss of a fifth refuses fetches

- **Found by** the full-scale run, and an independent stress test.
- **Symptom.** 40,040 nodes served 90 to 93% of their fetches within 5 s, and 300 nodes behind one queue 11%.
- **Cause.** Replacement dials start together, and repeated lookups have no duplicate budget.
- **Fix.** Partial. Lookups have a duplicate budget of their own. A node that has just lost three tunnels builds one in 6 s
  while it has 4 free ones. Ring and storage links are still replaced at once.
- **Tests.** `RouterTest.repeatedLookupsStayWithinTheDuplicateBudget`, and `MassFailureTest.replacementOfTunnelsIsSpreadOverTime`:
  the busiest 5 s had 163 of 270 builds before, and 60 of 233 after.
- **Cost.** For about a minute after a mass failure, a file starts with fewer tunnels.
