# Routing links, next hops and overload

## Problem

Greedy routing adds two to three hops behind the tunnel, and each costs a round trip. After a mass failure, a fifth of
all next hops are dead for up to 16 s before their links time out.

## Each mechanism removed by itself

Simulator, 3,000 nodes, `reference`, no churn, seed 1, one run a row: 9,000 cold chunks, then 18,000 chunks and 360
documents in the minute after a fifth crashes. Times are in ms. Differences under 3% are noise.

| Variant | Hops | Chunk p50 | Chunk p99 | After the crash: chunk p99 | Failed | Document p99 |
|---|---|---|---|---|---|---|
| As built: 4 routing links per doubling of distance | 2.30 | 458 | 674 | 1,451 | 16 | 3,384 |
| 2 per doubling | 2.82 | 488 | 737 | 1,472 | 14 | 3,772 |
| 6 per doubling | 2.09 | 433 | 652 | 1,406 | 14 | 3,527 |
| One candidate per link instead of a race of three | 2.43 | 488 | 721 | 1,471 | 12 | 3,611 |
| Always the closest peer, ignoring round trip and load | 2.14 | 488 | 749 | 1,483 | 14 | 3,750 |
| No hedge on a slow answer | 2.30 | 458 | 675 | 1,437 | 27 | 3,309 |
| No probe of all tunnels when one is late | 2.31 | 458 | 674 | 1,722 | 0 | 4,182 |

Six links per doubling gain 3% for 25 more links a node, so four stayed. The hedge does nothing in a healthy network,
because the transport's parity hides most loss; it stays because it is what routes around a node that accepts a request
and drops it.

The last row exposed a bug. With probing, a reader whose tunnels had all broken learned so at once, sent all 8 attempts
into late tunnels, and had none left when the replacements arrived. Retries now skip late tunnels. At 800 nodes that took
the failures from 3 of 6,000 to 0, at the same p99.

## 25 times the peak load

At 40,000 nodes and 100,000 fetches a second the chunk p99 was 2,988 ms, against a goal of 2,500. The mean uplink is about
a third full, so the tail comes from nodes that are busier than the mean. The same load per node on 1,500 nodes, one
simulated minute, each change alone:

| Change | Chunk p95 / p99 s | Document p50 / p99 s |
|---|---|---|
| None | 1.49 / 2.42 | 4.8 / 36.4 |
| Refuse at 80 ms of backlog on one link, instead of 1 s | 1.47 / 2.40 | 4.8 / 34.5 |
| Hedge chunks 200 ms sooner | 1.54 / 2.74 | 4.8 / 41.5 |
| Lower the windows' target latency by 400 ms | 1.52 / 2.56 | 4.6 / 37.8 |
| Hedge bulk requests 1.8 s later | 1.48 / 2.42 | 10.1 / 29.9 |
| **Refuse when 10 links wait for the uplink** | **1.28 / 1.83** | 4.9 / 27.3 |

A hub's backlog is a chunk or two on each of many links, which no per-link limit sees. Documents remain slow at this load.
I suspect saturated guards and relays, which cannot refuse part of a tunnel; that was not measured.

## Ring repair

The first rule asked the neighbor nearest to a lost node for a replacement. That neighbor often knew no further than we
did, and 60 s after a crash some rings were still incomplete. The node now asks the third neighbor of the lost one's color
and side, and then repeats routine queries at doubling intervals. Those went to random neighbors at first, and a healed
partition of 200 nodes took up to 110 s to complete its ring over 8 seeds. Asking the outermost neighbor of each color
and side in turn takes at most 60 s.

The first size estimate used the 12th neighbor on each side and read 15% low, because ring links keep only four nodes of a
color and the 12th link is often not the 12th node. It now sums the arcs of each color.

## Overload on real machines

1,000 real nodes on about 9 cores never became ready. Late acknowledgements abandoned tunnel builds, every retry cost two
handshakes, and isolated nodes redialed three seeds every few seconds. Builds, dials, reroutes and bootstrap rounds now back
off; see [the testbed's entry](testbed.md) for the figures before.
