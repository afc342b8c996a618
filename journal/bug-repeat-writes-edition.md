# A repeated publication wrote another edition

- **Found by:** an independent test of the clients.
- **Symptom:** Three equal requests with `previousEdition` got editions 2, 3 and 4. The 65th got 503, since its base had left
  the lineage.
- **Cause:** A publisher that found its content in the current edition always took the next number, so that two equal rivals are
  not acknowledged with the same one. That included a repeat.
- **Fix:** Only a request that has competed for a number is a rival. One that finds its effect from the start makes the current
  edition final and reports the original's, as it already did under a later edition.
- **Cost:** Of two independent requests with the same key, base and content, the second gets the first one's number if it starts
  after that edition is visible. No node can tell it from a repeat.
- **Tests:** `repeatOfTheNewestRequestWritesNoEdition` in `PublicationOutcomeTest`.
  `simultaneousEqualRequestsGetDifferentNumbers` keeps the rule for rivals.
