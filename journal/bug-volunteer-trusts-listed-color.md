# A new volunteer trusts the listed color of a seed that runs another invite

- **Found by** an independent test of privacy.
- **Symptom.** The seed was listed as red and ran as green. An unreachable volunteer joined through it and read in red, so the seed served its chunks.
  The user's first `get --invite` then exited with 75.
- **Cause.** `Bootstrap` accepts any member at a seed's address. The volunteer recorded red and that seed without its guards, so the reader knew no red node.
- **Fix of the reader's failure.** A confined volunteer always records its guards (`SharedColorTest.volunteerWithAnEntrySeedRecordsItsCurrentGuardsOfThatColor`).
- **Open: the exposure.** No fix has been tried. A reader dials one seed, verifies its signed address and takes its color. A volunteer dials three at once
  and starts its reachability test with the first link, so both would have to wait for that verification.
  `EntryColorTest.volunteerContactsOneColorIfItsEntrySeedRunsAnotherInvite` is expected to fail.
