# A chunk is denied after a partition has moved to its holders

**Found by** seed 363 of `RandomFaultTest`, at aa302c52. It is open, and has not been shown on real processes.

**Symptom.** Twelve of 47 nodes were cut off. After 8 s that partition healed, and the 12 holders of the newest chunk were cut off
instead. Three fetches of one saved chunk got not-found, 73 to 116 s later.

**Cause.** It has not been traced, and no fix has been tried. A guess is that substitutes stored the chunk while the first 12 were still
in view, so that too few members of its replica set were absent for the veto on orphaned arcs.

**Test.** `RandomFaultTest.partitionThatMovesToTheHoldersOfANewChunkCausesNoDenial`, expected to fail. A change of the protocol's timing
can make it pass without a fix.
