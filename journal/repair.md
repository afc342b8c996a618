# Repair and the evidence for not-found

## Problem

Repair is the network's largest flow. It must keep up with churn within a quarter of each uplink, on stores of up to 1.5
million keys, and a node that lacks a chunk must know whether it may deny it.

## Lazy against eager

Simulator, `reference` profile, seed 1, one run each. The traffic includes 8% for headers and retransmissions. These runs
preceded the link model's parity packets, which add another 9%.

| Churn | Policy | kB/s per node | Goal | Live copies, mean / lowest | Mean hops | Chunk p50 ms |
|---|---|---|---|---|---|---|
| `returning`, 240 nodes, hours 24-48 | lazy | 36 | 35 | 14.7 / 9 | 1.42 | 453 |
| | eager | 60 | | 18.5 / 10 | 1.32 | 447 |
| `permanent`, 400 nodes, hours 4-8 | lazy | 199 | 230 | 12.0 / 7 | 1.71 | 485 |
| | eager | 275 | | 14.8 / 8 | 1.52 | 468 |

No run lost a chunk or denied a saved one. Lazy repair saves 28-40% for 0.1-0.2 hops, and is the production policy. With
parity it meets the `permanent` goal and misses the `returning` goal by about a tenth. The remaining excess comes from the
limited view: see [replica placement](replica-placement.md).

## Pacing

`zircon simulate fifth-at-once --nodes 1000 --duration 20m --seed 1 --repair lazy|naive`:

| Policy | Peak minute, kB/s per node | Highest uplink share over 10 s | Document p99 in the failure's minute |
|---|---|---|---|
| Lazy, paced | 483 | 23% | 3.9 s |
| Naive: eager, unpaced, no grace period | 9,183 requested | 100% | 5.3 s |

The uploader holds each answer for its transfer time at the allowed share. Pacing at the puller alone cannot bound a holder
that many nodes pull from. The price is time: the lowest replica count was still 6 a quarter of an hour after the failure.
Pullers order their queues by copy count, but holders serve all non-critical pulls in order of arrival.

The first version estimated a key's copies from the visible holders alone. It marked healthy keys as critical, and used 65%
of some uplinks in a steady network. Counting one copy for each color that is out of view removed that.

## A wrong guess about the simulator

The first `returning` run gave 130 kB/s. The protocol was not the cause. The disks started with exactly 12 live copies, and
the surplus that makes returning churn cheap takes a day to build: 92 kB/s in hours 0-4, 48 in hours 4-24, then 36.

`DiskHistory` now gives the disks two days of modelled history. Its first version drew each node's past independently of
its remaining session, and gave 61 kB/s. The surplus surrounds the nodes that come and go, and those leave next. With the
two drawn together, four seeds of 400 nodes for 2 h gave 37, 40, 46 and 76 kB/s, parity included. The last had six full
nodes, and pulls by nodes far from the key, so a node's range now ends at three quarters of its view. The history errs toward
fewer copies, so short runs overstate the traffic somewhat.

## Key lists

The simulator samples the archive, so it does not show the cost of reconciling full stores. We measured that separately,
with 48 nodes of 130,000 keys each. "Aged" means that a ninth of the nodes hold nothing, and the others lack 0.05% of their
keys.

| Stores | Bytes per reconciliation |
|---|---|
| Equal | 0.21 MB |
| Aged, listing every arc that differs | 4.8 MB |
| Aged, reusing the keys listed in the previous pass | 1.8 MB |

At 6 to 13 passes an hour that is 3 to 7 kB/s per node on top of the figures above. Listing 8-byte prefixes would cut it
fourfold, but a publisher could then craft a key that shadows another, for about 2^35 hashes.

## Evidence

- Listed keys are in memory only, at most 131,072 of them. A table on disk would persist a liar's inventions, and a node
  has to reconcile after a restart anyway.
- The evidence covers an arc, which only shrinks between reconciliations. With one `synced` flag, a node whose range had
  just widened would deny keys that it never listed.
- The size test lags a partition by seconds, so a node also abstains for 15 s after it loses 40% of its neighbors. The
  first version counted a replaced link as a loss, and a new network needed 21 s to become ready.
