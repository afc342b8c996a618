# Nodes that left a new network in its first seconds later outvoted the rest

**Found by** an independent test of the core.

**Symptom.** Eight of 16 nodes stopped within 35 s of the founding, and the network grew to 28. After an outage, the eight
and five others returned first. These 13 of 36 nodes acknowledged 13 of 13 inserts, and denied 25 of 120 saved chunks.

**Cause.** A member becomes a voter only after 35 s, so the eight had saved rosters without voters. Such a roster gave the
quorum for 60% of its links alone. It ignored that the five had level 0, which is how a newer roster overrules an older one.

**Fix.** A roster without voters needs a majority of all its members for each level, and an established member supports
only up to its own level. Founding and joining members have no level yet, and support every one, so a new network starts as before.
The rule is not applied to rosters with voters: many outdated nodes that return at once would take the quorum from the
main part, and no roster could change again.

**Cost.** None beyond [the wait for most nodes after an outage](bug-peak-lowered-by-peers.md).

**Test.** `DenialEvidenceTest.nodesThatLeftDuringFoundingDoNotOutvoteThoseThatStayed`.
