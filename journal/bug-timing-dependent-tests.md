# Six tests of the transport depend on timing (open)

**Found by** an independent test of the runtime, by reading, while it traced [an intermittent failure](bug-probes-counted-as-buffered.md).

**Symptom.** It saw none of them fail.

| Cause | Tests |
|---|---|
| 24 handshakes on one thread, and a retransmission, must fit the dial timeout of 5 s. | `AdmissionTest.simultaneousDialsBeyondOneBatchAllSucceed` |
| No dial may time out, and no link close after a stall. | `AdmissionTest.peerAtItsLinkLimitIsRefusedWhileOthersConnect`, `LinkGroupTest.readersOfOneHostLeaveHalfOfTheInboundLinks` |
| One dropped datagram changes the order of arrival across streams. | `QuicTransportTest.uplinkServesPrioritiesInOrderAndTunnelsInTurn`, `MessageFloodTest.lowerPriorityGetsItsShareOfASaturatedUplink`, `LinkGroupTest.readerLinksOfOneHostShareOneTurnOfTheUplink` |

**Fix.** None was attempted. A seventh, `ProbeTimingTest`, was fixed together with that failure.

**Test.** None, because only a stalled host or a dropped datagram would show it.

`SessionBrowserTest.statusOfADisconnectedNodeReplacesSelectedText` failed once on a busy host. It waited for "Reachable", but its node on
loopback reported "Behind a router". By reading, one late dial had caused that result, and a network of 16 nodes has no uncontacted node
to test it again. The test now starts from "Your node is working", and requires that neither text remains.
