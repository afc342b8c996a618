# A simulator for 40,000 nodes

## Problem

Routing decay, repair floods and crowds appear only at scale. The checks need many runs of 4 simulated hours at 40,000
nodes. At 10,000 nodes and a quarter of the peak load the core sends 33,000 messages a simulated second, so the target
size is about 130,000 a second and 1.9 billion a run. A failure must also repeat from its seed.

All timings below come from a 32-core VM whose load average was between 50 and 190. They rank options. They do not
predict an idle machine.

## Engine

| Option | Verdict |
|---|---|
| One event queue, one thread | About 9 µs a message (1,200 nodes, 230,000 messages and 2 s a simulated minute), so close to 5 hours a run. |
| Optimistic parallel simulation | Not built. It needs rollback of the core's state, so the core would no longer be the production one. |
| Events per packet and per keepalive | Not built. A chunk is 24 packets, and 5 million link ends would add 500,000 keepalives a second, four times all messages. |
| **Conservative windows** | Chosen. No message takes under 20 ms, so nodes are independent for 20 ms. |

There are always 64 shards, whatever the thread count, and a shard drains its inboxes in a fixed order. That gives equal
results at any thread count with no tie-breaking key on the events. Threads claim their own shards first and then steal.
The cost is a barrier 50 times a simulated second: when other processes take the cores, one descheduled thread stalls
all. With 8 threads a minute of 10,000 nodes took between 4 and 13 s, and the join of 40,000 nodes did not finish in
9 minutes at a load average of 80 to 100.

## Where the time goes

I expected the event queue to dominate. In the first profile (10,000 nodes) it took under 10%, and scans over all of a
node's 150 peers took about 40%:

| Scan | Share | Fix |
|---|---|---|
| Vote on the node's public address, for every lookup answer | 15% | Keep the result while it is unanimous. |
| Find a closed link's tunnel hops; count a peer's tunnels | 9% | Skip when the peer's hold count rules them out. |
| Select ring neighbors, list contacts | 17% | Location, color and contact are fields of the peer. |

Together these cut a 2,500-node run from 229 to 178 s of CPU, one run each, with a byte-identical report. They were not
timed one by one. What remains is flat, no method above 6%, and looks like memory latency. So the engine unlinks a
cancelled timer at once (not timed by itself). Reading the links of a window's events in a loop before running them, so
that the misses overlap, gained nothing and was removed: a minute of 3,000 nodes at 4,000 fetches a second took 27 s on
one thread either way.

## The archive

427 million keys with 12 copies do not fit in memory. Ten sampled keys per node, each costing 35 MB, give the right disk
use and repair bytes. Two things then go wrong:

- Readers would ask for each of 400,000 keys six times in a path cache's ten minutes, and cold figures would be cache
  hits. So each fetch asks for a new sibling of a sampled key, and the disk's wrapper maps it back.
- A 35 MB message would either block the uplink for 14 s or cost 1,000 events. The uploader already holds a copy for as
  long as its rate limit requires, so the simulator books the bytes as a fluid over that time, and delays the copy
  only if the uplink could not have carried it. Counting a copy when it was queued made the unpaced control
  show 8 MB/s on a 2.5 MB/s uplink; it now counts when it has left.

Starting disks with exactly the replica sets was wrong for `returning` churn: 121 kB/s of repair in the first 20
minutes, because no node had the displaced copies that it would have collected. `DiskHistory` replays six days first.

## The link model

The first model had a 32-packet initial window and retransmitted every loss: cold chunk p99 0.88 s at 1,200 nodes. The
transport then gained parity packets and a 200-packet window, and the model follows it (0.70 s at 600 nodes). Charging
the parity showed that repair paced at 22% of an uplink is 25.8% on the wire, above the goal of 25%.

## Matching real runs

Real cold chunks were 30 to 50% slower than simulated ones: 563 / 955 ms (p50 / p99) against 434 / 690 at 1,002 nodes, and
721 / 1,209 against 540 / 806 at 40,000, with an estimated 3.8 to 5.4 hops against 3.2. I suspected QUIC first: slow start
or a shrunken window on links that are new or long idle. That was wrong.

| Suspect | Measurement | Share of the gap |
|---|---|---|
| New or idle connections | A chunk takes 66 to 67 ms on a new link and after 0.7, 5, 12 or 25 s of silence. The model had 65.3. | 1 ms a message, about 12 ms a fetch |
| Pacing | 60 chunks take 985 ms, and the model had 937. With the transport's 95% it has 984. | Files only |
| Dials; the round-trip estimate | 229 ms against 200; 104 to 109 ms against 100. | None at the median |
| Loss recovery | Equal at 1% independent loss. In bursts, p99 of a chunk is 425 and 546 ms in two runs, and the model had 178. | None on `reference` |
| The simulator's fast start-up | 3,200 nodes that grow by a tenth a second, or at the real 8 a second: p50 469 ms and 1.86 hops both. | None |
| The cluster's own network | 4.7 ms (3,200 nodes) or 8.7 ms (40,000) on each of 5 to 7 round trips. | 30 to 60 ms |
| Waiting for a shared core at 40% load | 469 ms, plus 28 for the network, against 502 with the queue. | About 5 ms |
| The hop estimate | `routed_requests` includes lookups, which rise with load since tunnels are replaced after each file. With the new counter `routed_fetches`, one run has 1.85 hops where the ratio to all requests gives 2.25. | Unknown, upward |
| **Measuring after a collapse** | Simulated, 3,200 nodes of that build: 502 / 750 ms and 1.9 hops before a collapse, and 610 / 990 ms and 2.4 hops in each of the next three minutes, at idle CPU. | +22% / +32%, hops +25% |

Both slow runs had been measured minutes after an overload. Links that are chosen during one stay: a band keeps the first
candidate that connects, which under load is not the nearest. I did not separate that from the path cache's replay of slow
answers, which has since been limited. With the later overload handling, the same simulation is back at 501 ms two minutes
after the fault.

**Bursts.** Nothing reveals a loss at the end of a message, so the sender waits for a probe timeout, and the probe is
often in the same burst. Applying that to every message gave 60 chunks a mean of 1,487 ms against the real 1,050, because
on a busy link the next message reveals the loss. It now applies only if fewer than two messages have just left.

**Shared cores.** The costs come from CPU measurements, never from latencies: 12,000 routed requests a second saturate 8
cores, a chunk costs 4 to 5 ms on each link, and an idle host uses 31 to 35%.

| Model, at 3,200 nodes | CPU at peak load; at three times that | Cold chunk | Within 5 s after the loss of a fifth, old build |
|---|---|---|---|
| Real | 42%; 50% | 506 / 770 ms | 72% |
| Linear: 0.1 ms a packet, 20 ms a dial | 40%; 68% (at 0.11 ms) | 567 / 900 ms | 18% |
| **Batches on a busy core, 10 ms a dial** | 40%; 50% | 502 / 750 ms | 82% |

The linear model also overloaded its own joins. That left worse links, and at 40,000 nodes 3,148 were not ready after the
join, which real nodes had passed at 70% CPU. Its cost of a dial had counted a join's messages twice. The two changes were
made together. The 3,200-node runs prompted them, so they are no independent test.

**Tests outside the calibration.** Later real runs at 1,002 and 6,400 nodes were within 5% in p50 and p99 and within 9% in
hops: 2.06 against 1.89, and 2.42 against 2.26. At 3,200 nodes it was 1.85 against 2.12. The earlier run at 1,002 nodes, which followed a saturated preload, is
still missed: 490 / 738 ms against 563 / 955. At 40,000 nodes the current build simulates to
622 / 898 ms against the old real 721 / 1,209. The +22% / +32% of a collapse would close that gap, but the old build's
collapse was not simulated at that size. The p99 after a fault is missed by 22 to 37%. Its cause is not established. Real
hosts reach 80 to 98% CPU for 20 s there, and the model has no garbage collection, JIT compilation or dropped datagrams.

The default model costs no time: 500 nodes for 15 minutes took 86, 82 and 92 s of CPU before and 75, 77 and 82 s after,
alternately on a busy machine.

Not done: scans in the core still take 15% of a run (`Dialer.findResponsivePeer`, `NetworkSize.update`,
`SegmentTable.countInboundSegments`).

### The minute after a fault, again

On the new data path, 3,210 real nodes had a chunk p99 of 2,471 ms in that minute at 59% CPU, and the model 1,687 ms at 48%.
So rebuilding was too cheap. [The merge of rings](overload.md#the-merge-after-a-partition) also suggested that real nodes
see less lag than their messages suffer. At 6,000 nodes, seed 1:

| Packet; dial in packets; cost on a busy core | CPU: peak, crowd, fault | Popular chunk in the fault's minute | Hot document, p99 |
|---|---|---|---|
| Real (all chunks) | 35, 52, 61% | 618 / 2,633 ms | 2,083 ms |
| 120 µs; 50; 26% | 37, -, 53% | 584 / 1,865 | |
| 120 µs; 80; 26% | 38, 62, 57% | 620 / 2,147 | 1,916 |
| 100 µs; 80; 60% | 33, 63, 55% | 607 / 2,108 | 2,643 |
| **100 µs; 80; 26%; a timer shows half of the wait** | 32, 56, 51% | 598 / 2,063 | 1,812 |

The last row also has the later handshake limits. It fits the CPU outside the fault best, and only it lets the lag differ from
the wait. The p99 is still 22% too low, against 32% before. The model charges nothing for probing and closing dead links, which
is my next suspect.

The third model, on the build of the real run, predicts this for 40,000 nodes at 25 a core. No real run of that size had
started. Peak: cold chunk 603 / 888 ms, document p99 1,726 ms, 38% CPU. The fault's minute: cold chunk 703 / 2,482 ms, document
2,065 / 6,519 ms, 99.99% within 5 s, 59% CPU. That simulation takes 24 minutes on 8 cores, 17 of them for the join.

The chosen model, on the later build, predicts at peak: cold chunk 590 / 867 ms, document p99 1,707 ms, 36% CPU. In the
fault's minute: cold chunk 683 / 2,375 ms, document 1,637 / 6,664 ms, 99.99% within 5 s, 56% CPU. The real run had by then
started its peak load, but not its faults, and I had seen none of its figures.

### The prediction for the second run

This is committed before the machines of that run start. The model of a shared core is unchanged. The build has the new
keepalives and the exits' congestion estimate, but predates the last changes to the path cache and to that estimate.

    cluster="--nodes 40000 --nodes-per-core 22 --extra-round-trip 4.7 --mix bench --churn permanent --warm-up 2m --seed 1"
    bin/zircon simulate fifth-at-once $cluster --duration 4m
    bin/zircon simulate flash-crowd $cluster --duration 2m

| Phase | Chunk p50 | Chunk p99 | Document p50 | Document p99 | CPU |
|---|---|---|---|---|---|
| Peak | 569 ms | 822 ms | | 1,612 ms | 22% |
| Crowd, its worse minute | | 840 ms | | 1,890 ms | 46% |
| The minute after a fifth crashes | 658 ms | 2,124 ms | 1,584 ms | 5,308 ms | 44% |

## The trace check

1. **Attribute a request to the event that caused it.** 90 of 43,745 fetches could not be followed, because a retry
   after a closed link has no such cause. Each node now keeps its recent traces, and finds one by the identity of the key
   object, which also separates the readers of one hot chunk.
2. **Count every node to which a reader sends its own handshake offer as knowing its address.** That reported 21 linked
   fetches of 8,933 at 16 nodes. The reader had abandoned a tunnel, the offer came back to it along the stem, and it
   relayed the offer to a middle as for anyone else. That tunnel carried nothing. Now only a finished handshake counts.

The check compares nodes, never colors, so it does not assume the rule that it tests. With exits that route through all
colors it fires at 16, 32 and 1,000 nodes.

## Against 6,000 real nodes

Figures are real / simulated, in ms, each from one run. [The real run](full-scale-run.md) had a slightly older build, and helped
to set the costs of a shared core, so this is no independent test. The simulated peak is the last minute of the first command.

    cluster="--nodes 6000 --nodes-per-core 25 --extra-round-trip 4.7 --mix bench --churn permanent --warm-up 2m --seed 1"
    bin/zircon simulate fifth-at-once $cluster --duration 4m
    bin/zircon simulate flash-crowd $cluster --duration 2m

| Phase | Request | p50 | p99 | CPU | Real samples | Within 20% |
|---|---|---|---|---|---|---|
| Peak | Cold chunk | 503 / 516 | 717 / 752 | 35% / 35% | 2,912 | Yes |
| Peak | Document (simulated p50: whole run) | 1,461 / 1,401 | 1,708 / 1,568 | | 69 | Yes |
| Crowd | Cold chunk | 535 / 531 | 856 / 772 | 52% / 56% | 2,859 | Yes |
| Crowd | Hot document | 1,558 / 1,481 | 2,083 / 1,812 | | 1,799 | Yes |
| The minute after a fifth crashes | Cold chunk | 620 / 596 | 2,766 / 2,108 | 61% / 51% | 1,108 | Not p99: -24% |
| The minute after a fifth crashes | Document | 1,630 / 1,488 | 3,396 / 4,851 | | 34 | Not p99: +43% |
