# A node keeps its custody after it has lost single chunks

**Found by** an independent test of [the fix for deleted stores](bug-lost-store-keeps-custody.md). It is open, and no fix has been tried.

**Symptom.** On 19 nodes, a chunk's 12 holders stopped. Seven returned without the chunk, and it got 404 until the other five were back.

| Damage on the seven | Runs with 404 |
|---|---|
| `chunks/` restored from an earlier copy | 2 of 2 |
| The whole data directory restored | 2 of 2 |
| The last slot cut off, and the index deleted | 2 of 2 |
| The chunk's slot overwritten with zeros | 3 of 4 |

**Cause.** Nothing in `state.json` identifies the store's contents, and a corrupt record ends only current custody. Seven nodes with held
custody are a majority, and five absent ones are too few for the veto.

**Possible fixes.** A commit number of the store, saved with the custody, would reveal the first and the third case. A corrupt key could
stay listed until the replicas of its saved view have answered without it. A node cannot notice the second case by itself.

**Test.** `DenialEvidenceTest.holdersWithDamagedStoresDoNotDenyAChunkWhileItsIntactHoldersAreAbsent`, expected to fail.
