# An unreachable volunteer exchanged datagrams with all colors

**Found by** an independent test of privacy and by reviews.

**Symptom.** While it read, it answered the handshakes of 10 to 12 former neighbors of other colors. It contacted all colors
at each start, and skipped the pause of 30 s if it lost its ring position by a restart.

**Cause.** The color was checked after the handshake, and neither the confinement nor the ring position was saved.

**Fix.** A confined volunteer drops all Initials but its tester's. `state.json` records the confinement, with which it
restarts. Without that record it pauses.

**Test.** `UnreachableVolunteerTest`.

**Cost.** A restart takes 15 s longer if no node of its color answers.

**Open.** The first start still contacts all colors (`firstStartContactsTheOwnColorOnly`, expected to fail), because its
color may have no seed. So does a restart in a network of under 64 nodes, where its color may have no tester.
