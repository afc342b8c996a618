# `add NAME` mixed two editions

- **Found by:** an independent test of the whole system.
- **Symptom:** One edition's bytes were stored under the next edition's file name.
- **Cause:** Each request resolved the name again.
- **Fix:** A command resolves each name once, also its base and across retries.
- **Cost:** None.
- **Test:** `EditionAccuracyTest.nameThatAdvancesDuringTheCommandStandsForOneEdition`.
