# A seed of unknown color had a reader's address and saw her keys

**Found by** an independent test of privacy, and the silent case by a review.

**Symptom.** After Ctrl-C during a first join with `--seed`, the next command took the listed seeds' color, and the added
seed served 17 chunks.

**Cause.** Nothing about a seed of unknown color was saved until its dial had ended.

**Fix.** Its address is on disk before the first datagram, and the next start dials it before any other.

**Test.** `ConfinementTest.addedSeedOfAnInterruptedDialDecidesTheColorAtTheNextStart`.

**Open.** Such a seed that stays silent, or forwards the dial, has her address, and she never learns its color
(`silentSeedOfUnknownColorSeesNoKeys`, expected to fail). Waiting for it would let one dead or mistyped seed lock her out.
Never dialing one would end `--seed` for readers and all invites of 0.1.0.
