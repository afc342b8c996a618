# A holder with under 64 MiB free saved no proof

**Found by** an independent test of the operator's tools.

**How it showed.** After a stamp key change, a node with 60 MB free saved 0 of 91 proofs. When the other holders lost their stores, none of its copies was repaired.

**Cause.** Proofs had to leave the same 64 MiB free as chunks. A store whose quota exceeds its disk grows up to that limit.

**Fix.** Proofs may use half of that reserve, which covers about 116,000 chunks, or 3.8 GB.

**Test.** `SavedProofTest.proofsUseHalfOfTheFreeSpaceReserve`.

## Open: no space at all

A store saves no proof with 32 MiB free or less, or while its slots take over 99.1% of its quota. The index and `state.json` need the rest of the reserve.
A fix would hand off chunks to free disk space, or set aside each slot's proof in advance. Neither was tried.

**Test.** `proofIsSavedAfterHalfOfTheReserveIsUsed` is expected to fail.
