# An unreachable volunteer exchanged datagrams with all colors

**Found by** an independent test of privacy and by reviews.

**Symptom.** While it read, it answered the handshakes of 10 to 12 former neighbors of other colors. It contacted all colors
at each start, and skipped the pause of 30 s if it lost its ring position by a restart.

**Cause.** The color was checked after the handshake, and neither the confinement nor the ring position was saved.

**Fix.** A confined volunteer drops all Initials but its tester's. `state.json` records the confinement, with which it
restarts. Without that record it pauses.

At its first start it dials only the seeds of its color, if the invite lists two or more, until one fails. Its testers already
had its color where the lookup found one.

A restart in a network of under 64 nodes at first contacted all colors, because all nodes of its own may be its guards, which cannot test it.
It now stays confined, and without a tester goes by [the ports that its guards see](bug-untested-volunteer.md).

**Tests.** `UnreachableVolunteerTest` and `SharedAddressTest.restartOfAnUnreachableVolunteer…`.

**Cost.** A restart takes 15 s longer if no node of its color answers, and a first start 5 s if its color's seeds are down.

**Open.** With fewer than 16 seeds some colors have none. Such a volunteer's first datagram must go to another color
(`firstStartContactsTheOwnColorOnly`, expected to fail), and its certificate fixes its own. It would have to act as a reader of its seed's
color until it has a ring position. That needs a protocol change, since a node refuses a stem from a volunteer of another color, and was not built.

A confined first start was built for volunteers whose color has a seed, and dropped. With seeds of all colors, and 8 joiners of
each kind:

| Nodes | Unreachable joiners that contacted one color | Reachable joiners on the ring a minute after `ready` | Those `ready` without a ring position |
|---|---|---|---|
| 20 | 8 | 0 | 8 |
| 120 | 8 | 8 | 4 |

A joiner learns the network's size only from its peers, and without the patch all reachable ones took their position first.
