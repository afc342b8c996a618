# A network with `--replicas 8` can lose data with a fifth of its nodes (open)

**Found by** [the simulation of placement](replica-placement.md).

**How it shows.** One in seven simultaneous losses of a fifth of 40,000 nodes takes all copies of some chunks.

**Cause.** Eight copies are too few for that size. No change of the protocol helps. Refusing 4 and 8 would also refuse networks that
accept the risk for the space, so the option stays.

**Test.** `RepairTest.chunkWithEightReplicasOutlastsTheLossOfAFifth` is expected to fail.
