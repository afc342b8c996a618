# Invites with a stated node count founded a second network

**Found by** an independent test of the core.

**Symptom.** Four of 20 nodes were cut off. The true count was stated on the main side, and 10 new nodes started on the other. That side denied saved chunks
and acknowledged editions. So did a reinstalled seed and 13 new nodes that reached only each other.

**Cause.** A node founded again as soon as it had the bulletin, and invites carried that to nodes for which the operator had not meant it.

**Fix.** The right to found starts at the node that gets `zircon announce`, and travels only in the epochs of the quorum notices.
A second independent test announced a later revocation on both sides, as the manual says, and the cut-off side founded again. So only the announcement of the very bulletin that states the count has that effect.
It also restarted a founder on the cut-off side. A restarted node now names its saved epoch only once it is established.

**Cost.** A network whose first invites hold a bulletin starts only with an announcement. A count must be stated again if a later bulletin was announced in its place. If all nodes restart while they are still too few to found, the count must be announced again.

**Limit.** By reading, a lying member that has the bulletin can claim its announcement on a cut-off side. So can two established nodes that change sides, or one running node that is not yet established.

**Tests.** `StatedNodeCountTest.invitesWithANodeCountFoundNoSecondNetwork`, `announcementOfALaterBulletin…` and `nodeThatRestartsOnACutOffSide…`. Two more tests there show that an announcement at a reader, or in a new network, takes effect.
