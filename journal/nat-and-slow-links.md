# NAT and slow links

## Problem

The simulator met the `mixed` goals: chunk p99 2.5 s at 40,000 nodes, and 266 s for a 10 Mbit/s reader's video. It does not
run QUIC, and its NAT rewrites no addresses. So I repeated the goals with whole nodes. `docs/home-networks.md` has the
figures that held; this entry has what did not.

## A slow reader fetched half of a document twice

On 100 real processes, nine 10 Mbit/s readers took 12.2 to 22.3 s for 7 MB (minimum 5.6 s). They received 12.0 to 16.2 MB and
sent 95 to 173 of 229 requests again. Three videos took 312, 313 and 332 s, against a goal of 312 s.

A trace showed why. Eight tunnels take 144 requests at once, which is over 4 s of the downlink. The hedge timer fires after
2.6 to 3.7 s, before the late answers that would raise it have arrived. Drops at the full downlink also silence single links
for seconds, so their tunnels count as stalled. Of that download's retries, three quarters came from the timer.

| Option | Result |
|---|---|
| A smaller window and longer timers when the measured uplink is under 400 kB/s | Not evaluated: the experiment was void, see below. I dropped it because the uplink is only a proxy, and is unknown in a reader's first seconds. |
| One congestion window for all tunnels | Rejected on paper: one slow tunnel would shrink a fast reader's window. |
| Detect the bottleneck from the answers (`client.Downlink`) | Chosen. |

`Downlink` holds when at least four tunnels are busy and together deliver 1 to 59 chunks a second. The hedge then waits for
twice the time that the open requests need at that rate, and a late tunnel is not declared stalled.

| Measure | Before | After |
|---|---|---|
| 7 MB, nine real readers: time | 12.2 to 22.3 s | 8.8 to 11.2 s |
| The same: retries | 95 to 173 | 1 to 38 |
| 300 MB, three real readers: time | 312, 313, 332 s | 296, 297, 302 s |
| The same: retries | 308, 399, 874 | 64, 170, 170 |
| Retries of 228, simulated 6 Mbit/s reader (`SlowDownlinkTest`) | 54 | under 22 |
| Simulated `reference`, 1,000 nodes, `fifth-at-once`, 790 documents: p99, seeds 1 and 2 | 4.54, 4.87 s | 4.68, 4.51 s |
| The same, crash minute (200 documents) | 3.53, 4.88 s | 3.97, 4.40 s |

The before and after runs on real nodes are single runs, and the later build also has transport changes. The later documents ran
on 80 nodes in one process, not on 100 processes. The video still receives 18 to 21% more bytes than its size, mostly not retries;
I did not split that into headers, parity and QUIC retransmissions.

### A void experiment

To try settings quickly I restarted only the readers with a new build. Four settings gave the same 12 to 13 MB. Between the two
builds the impairment had moved the spacing of a sender's datagrams to the receiver, so a new node among old ones measured
3.2 MB/s on a 0.19 MB/s uplink, and never used the settings. All processes of an impaired cluster must run one build.

## A symmetric NAT looked like a changing address

Behind `masquerade fully-random`, each peer sees another port. The majority vote then returns an arbitrary port, and a change of
it discarded the reachability result: the node lost its readiness and was tested again, within its first minute. The emulated
NAT cannot show this. A node off the ring now reacts only to a new IP address, and a new test no longer withdraws readiness.

When a link migrated, the peer kept the old contact and did not tell the node its new address until its own status next
changed. The node still recovered in the test, through new links. Reporting the migration was not enough: quiche
does not retransmit what it sent to the old address, so streams stalled. Since 0c94cd6 the acceptor closes such a link.

## One address family for each network

| Option | Cost |
|---|---|
| Two addresses in each contact | IPv4-only and IPv6-only neighbors still cannot link, and a replica set needs every link. |
| Relay between the families | A new kind of node, which sees both ends of a ring link. |
| One family for each network | An IPv6-only host cannot join an IPv4 network. |

I chose the last without building the others. It needed one guard: a dual-stack tester can dial a node of the other family,
which would then take a ring position that some neighbors cannot reach.

## The port mapping library

| Library | Reason |
|---|---|
| weupnp 0.1.4 | 30 kB, but LGPL and still at version 0.1. |
| portmapper 2.0.6 | Brings three old Apache Commons libraries. |
| jUPnP 3.0.4 | Chosen: 711 kB, CDDL, regular releases. Its Jetty client is replaced by one small class on the JDK's. |

Restricting jUPnP with `getExclusiveServiceTypes` made it drop the gateway's answer, which names a device and no service.

## Open: inserts on slow uplinks

Publishing 300 MB to 100 `mixed` nodes took 507 s. A coordinator with 178 kB/s needs 2 s for the 11 copies of one chunk.
Handing the copies to a fast neighbor should help; I did not build it.

A node that joined during that upload stayed `catching_up` for over 330 s, and was ready once the upload had ended. I guessed that inserts
starve key lists, which have the lowest priority, and raised it. A 60-node comparison did not reproduce the fault (ready after 11
to 18 s without the change, 9 to 19 s with it), so I reverted the change. A simulation later reproduced the starvation: see
[repair](repair.md#a-node-that-could-not-sync).
