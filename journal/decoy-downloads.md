# Decoy downloads

## Problem

A guard should guess that its ring neighbor reads a document with a precision of at most 70%, and that should cost at most
0.15 s of the document's p99. The hope was that an engine which sends its whole plan at once would hide most of it.

The audit now trains gradient-boosted trees on 52 features of each download that a stem node sees, for half of the
neighbors, and scores them on the other half. Against the engine at 141379d:

| Features | Precision at 10% / 50% / 90% recall | Why |
|---|---|---|
| None | 62 | The reader prefers short tunnels, so used stems are shorter than built ones. |
| Chunks, batches, speed class, round trip to the exit | 100 / 99 / 96 | Volume follows the whole round trip, and the guard knows its own part of it. |
| Tunnels that are active together | 98 / 62 / 62 | Two of a reader's tunnels rarely meet again. |
| Timing of requests, probes and cancellations | 95 / 93 / 83 | |
| Replacement of tunnels | 99 / 99 / 96 | The owner builds the next one through the same guard. |
| The link's tunnels, downloads and request ids | 100 / 99 / 90 | Some links relay nothing. |
| All | 100 / 100 / 99.8 | |

## Making own and relayed traffic alike

Each row is a temporary patch, in one run. Precision is from 600 documents on 400 nodes at peak load. The p99 is from 1,500
documents on 600 nodes at three times that load without churn, where 141379d has 1.48 s. A star marks
`simulate steady --nodes 2000 --load 600 --duration 9m --warm-up 2m` instead, where it has 1.53 s.

| Design | Precision at 10% / 50% / 90% recall | p99 |
|---|---|---|
| Dandelion++: one coin and one next guard for each predecessor | 100 / 100 / 96 | +0.30 s |
| A: a used tunnel is replaced on its normal timer, and stems go first to guards that relay few | 100 / 100 / 98 | +0.09 s |
| B: A, and a file uses only the shortest tunnel of each guard | 99 / 98 / 94 | +0.20 s* |
| B with 18 tunnels, of which duplicates may use further ones | 99 / 99 / 96 | +0.10 s |
| The same, with round trips under 420 ms treated as equal | 99 / 96 / 90 | +0.16 s; +0.10 s* |
| The same, and stems continue with 60% | 99 / 96 / 86 | +0.25 s |
| 18 tunnels, round trips under 520 ms treated as equal | 97 / 90 / 81 | +0.18 s |
| C: A, one random tunnel of each guard, equal volumes | 98 / 87 / 74 | +0.47 s* |
| C with 18 tunnels, and closes delayed for up to 6 minutes | 86 / 80 / 67 | not run |

None reaches the goal at any price, and none was kept. A relayed tunnel is one hop slower than an own one. Whatever the
reader does to avoid slow tunnels removes exactly the traffic that should hide hers.

Dandelion++ was the favorite, and is the worst for its cost. A node has about six predecessors and forwards half of them, so
most of its six guards get no relayed tunnel at all, and can count that. The reader also loses the choice between two stems.

A random delay or guard for the rebuild of a closed tunnel was not built. A guard that may interfere can also close all
tunnels in turn, or hold back a receipt and time the owner's probe.

## Decoys

The goal is about reading, not about owning a tunnel. If a node starts `d` indistinguishable decoys for each real download, no
feature gives more than `1 / (1 + d)`, and no real request waits. So 70% needs `d` = 0.43.

| Question | Choice | Rejected |
|---|---|---|
| What is fetched | One constant chunk that the exit supplies, through the production `FileReader` | Real chunks: twice the bytes, and the node would have to keep keys. |
| Sizes and rate | Those of downloads that the node served as an exit. The slot indexes give a document's 254 chunks as 247 to 260. | A fixed size and rate would match the audit's 7 MB documents and no real archive, and would load an idle network. |
| Bound | One pending decoy, with a mean delay of 20 minutes, so `d` is 0.68 at peak load (computed; 0.61 in the audit's hour) | No bound would add as many tunnel bytes as the real load, at any load. |

The imitation took three attempts. The classifier was trained again each time:

| Latency of padding at the exit | Nodes | Precision at 10% / 50% recall |
|---|---|---|
| A random recent fetch's, with 10% jitter | 400 | 94 / 79 |
| Recent fetches', exactly and in their order of completion, roots apart | 300 | 93 / 73 |
| One recorded download's, exactly, from its first request on | 300 | 63 / 63 |
| The same, seeds 1 and 2 | 1,000 | 70.4 / 64.6 and 67.2 / 64.2 |
| The same with a mean delay of 10 minutes | 1,000 | 63.6 / 58.5 |
| 20 minutes, on `mixed` | 300 | 99.5 / 91 |

I first blamed the size estimate, but exact sizes changed nothing. The feature was the time of the first chunk. In the
simulator it takes few distinct values, and the jitter, which was meant as a protection, moved decoys off them.

The cost, with the same build and decoys switched off by a patch, in `simulate steady --warm-up 2m`:

| Nodes, load, duration | Document p99 without; with | Tunnel upload per node without; with |
|---|---|---|
| 200, peak, 120 min | 1.81; 1.73 s (500 documents) | 12.8; 19.5 kB/s |
| 2,000, 3 times, 9 min | 1.59; 1.62 s | 37.2; 43.4 kB/s |
| 600, 3 times, as above | 1.51; 1.60 s | |
| 1,000, 25 times, 3 min, two seeds | 2.60, 2.65; 2.70, 2.66 s | 317, 326; 326, 345 kB/s |

On 16 real processes with the delay cut to 2 s, 8 downloads caused 9 decoys, which all completed. The classifier has not
been run on real traffic.

## What else the engine changed

**Collusion.** `audit collusion --nodes 1000`, with 1% / 5% / 20% colluding. The sampling error is about 0.1 points.

| Build | A guard and any node that sees a key | A guard and an exit |
|---|---|---|
| 8735ffe, before the engine | 5.4 / 26.3 / 73.9 | 0.44 / 8.9 / 61.7 |
| With the engine and decoys | 5.5 / 26.6 / 73.7 | 0.47 / 9.3 / 62.6 |
| The same, with one of a file's 8 tunnels reserved for each unused guard | 5.5 / 26.6 / 73.7 | 0.45 / 8.9 / 61.3 |

The first column is bound by the chance of a colluding guard. The second rose because a file may take a ninth tunnel to reach
all guards. The reservation costs nothing at 600 and 2,000 nodes. At `--nodes 100 --load 290` it took the p99 from 3.27, 3.34
and 3.49 s to 3.48, 3.56 and 3.56 s, so it was not kept.

**Cache probes.** A guard's figure at 200 nodes rose to 55.4%, 56.1% and 57.2% in three runs, over its limit of 55%, probably
because a whole plan at once queues longer at holders. Networks of up to 1,000 nodes now cache nothing, which
[costs them little](privacy-audit.md#a-guards-probes-in-a-small-network). The audit at those sizes then shows only that they do not.

## Left open

- `mixed` misses the goal. The likely cause: exits are drawn by uplink, so a slow node has few downloads to imitate, and its
  uplink is public. It would have to learn sizes and rates from its peers.
- Decoys are single downloads of at most one index block. A video, an upload, a series of documents, and a user who reads much
  more than the mean node all stand out.
- A member can open exits at nodes of other colors, and fill their pending decoy with a tiny one. It cannot do that to the nodes
  whose guard it is, since they have its color.
