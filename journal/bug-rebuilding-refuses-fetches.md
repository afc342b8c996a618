# Rebuilding after the loss of a fifth refuses fetches

- **Found by** the full-scale run, and an independent stress test.
- **Symptom.** 40,040 nodes served 90 to 93% of their fetches within 5 s, and 300 nodes behind one queue 11%.
- **Cause.** Replacement dials start together, and repeated lookups have no duplicate budget.
- **Fix.** Partial. Lookups have a duplicate budget of their own. A node that has just lost three tunnels builds one in 6 s
  while it has 4 free ones. Ring and storage links are still replaced at once.
- **Result.** Still open. On 4 busy cores, 300 nodes served 65% within 5 s (just before b0ae27b), and 150 nodes 68% (9891064). Both
  now recover, after about 30 s, although the larger run had a second dip at 50 s. In the smaller one the queue overflowed when the
  dead links closed, 5 to 10 s after the fault, and reroutes and retries then multiplied the fetches by seven. With twice the capacity,
  150 nodes served every fetch. The 40,040 nodes were not run again, so nothing is shown at that size.
- **Tests.** `RouterTest.repeatedLookupsStayWithinTheDuplicateBudget`, and `MassFailureTest.replacementOfTunnelsIsSpreadOverTime`:
  the busiest 5 s had 163 of 270 builds before, and 60 of 233 after. `replacementOfLinksIsSpreadOverTime` is expected to fail.
- **Cost.** For about a minute after a mass failure, a file starts with fewer tunnels.
