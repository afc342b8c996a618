# The size test

## Problem

Near 100 ring nodes, a survivor of the loss of a fifth failed the size test for over five minutes. Measuring that showed the
opposite error to be more frequent: a tenth of the nodes of an even split passed. There were three causes:

- The estimate was the median of the distant peers alone, once there were 8. One density has a standard deviation of a fifth, and
  so few peers share their errors. At 100 nodes, estimates were 0.79 to 1.23 of the true size (1st to 99th percentile).
- The peak kept the highest of them, up to 1.47 at 64 nodes. From 100 nodes on it rose only with 16 distant peers, so
  at 200 nodes some peaks stayed at 0.55.
- If one color had fewer than 6 neighbors, the local estimate fell to the neighbor count.

## Decision

`SizeEstimate` weights all samples by the arc that they describe, and pools a sparse color with the others. The peak follows
the estimate less its standard error. The threshold is 0.6, since 0.55 rejected a half only with the help of an inflated
peak. The cost is that a side with 55 to 60% of the nodes now abstains. The messages are unchanged.

`models/SizeTestRates.java`, with the testbed on the class path and arguments such as `reference 1 64:20 100:20`, cuts off a random
fifth or half. The survivors are the other side of the fifth. Odd seeds first replace half of the nodes. Each cell has the nodes with the
wrong result after 15, 30, 60 and 300 s, at 30cc868 and then with only this change.

| Nodes | Seeds | Survivors that fail | Cut-off fifth that passes | Halves that pass |
|---|---|---|---|---|
| 16 | 20 | 0, 0, 0, 0 → 0, 0, 0, 0 of 260 | 0, 0, 0, 0 → 1, 0, 0, 0 of 60 | 139, 33, 0, 0 → 67, 4, 0, 0 of 320 |
| 32 | 20 | 0, 0, 0, 0 → 0, 0, 0, 0 of 520 | 2, 0, 0, 0 → 0, 0, 0, 0 of 120 | 170, 0, 0, 0 → 63, 0, 0, 0 of 640 |
| 64 | 20 | 7, 12, 19, 20 → 0, 0, 1, 1 of 1,020 | 5, 0, 0, 0 → 0, 0, 0, 0 of 260 | 354, 99, 44, 44 → 258, 0, 0, 0 of 1,280 |
| 100 | 20 | 0, 0, 0, 0 → 0, 0, 0, 0 of 1,600 | 0, 0, 0, 0 → 2, 0, 0, 0 of 400 | 817, 321, 185, 186 → 367, 45, 1, 0 of 2,000 |
| 200 | 10 | 0, 1, 2, 3 → 0, 0, 0, 0 of 1,600 | 1, 0, 0, 0 → 0, 0, 0, 0 of 400 | 769, 350, 262, 268 → 445, 20, 12, 11 of 2,000 |
| 1,000 | 2 | 0, 0, 0, 0 → 1, 0, 0, 0 of 1,600 | 0, 0, 0, 0 → 1, 0, 0, 0 of 400 | 375, 101, 78, 68 → 195, 6, 2, 1 of 2,000 |
| 64, `mixed` | 10 | 27, 46, 46, 46 → 0, 1, 2, 2 of 439 | 1, 0, 0, 0 → 2, 0, 0, 0 of 109 | 44, 2, 0, 0 → 90, 0, 0, 0 of 548 |
| 150, `mixed` | 6 | 1, 1, 2, 2 → 0, 0, 0, 0 of 589 | 0, 0, 0, 0 → 3, 0, 0, 0 of 148 | 271, 181, 177, 176 → 48, 0, 0, 0 of 737 |

At 15 s the estimates are still falling, and some cells are worse. A node then abstains because it has lost 40% of its neighbors. So
we also counted the cut-off nodes that were still synced, on `mixed` with 64 nodes (10 seeds) and 150 (4 seeds):

| Synced after | 10 s | 15 s | 20 s | 25 s | 30 s | 40 s |
|---|---|---|---|---|---|---|
| Fifth, of 207 | 83 → 104 | 0 → 1 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| Halves, of 1,036 | 862 → 930 | 4 → 3 | 0 → 0 | 0 → 0 | 37 → 0 | 145 → 0 |

Around 10 s the links are timing out, and somewhat more nodes are still synced than before. We did not find out why; the
old fall to the neighbor count is the likely cause.

## What else we learned

- Without the pooling of a sparse color, the counts after 300 s were about the same: 1 survivor at 64 nodes, and 3 and 8 nodes of the
  halves at 100 and 200. We did not measure the other changes separately.
- We expected the errors of dense and sparse arcs to cancel. With a sample from every node, the error is still 4% at 100 nodes,
  against 5% for the median of them all. The gain is in using few, uneven samples well. Two draft tests that assumed 3% on average
  and 10% at most failed, and a test of the weighting replaced them.
- We blamed the remaining peaks of 1.2 at 64 nodes on the first samples of a join. Ignoring estimates with a standard error above 9%
  changed no count.
- A mean gives a liar some weight. Among 30 samples, at 45 to 200 nodes, an extreme claim moved the estimate by 1% on average and
  7% at most, over 400 rings.

## Long partitions

The peak of 9f453a2 halved in 12 hours whatever the node saw. So 40 of 200 nodes, cut off, passed the test from hour 20, denied saved
chunks and acknowledged inserts. The decay cannot simply go, because half of the volunteers may be offline every night.

| Option | Result |
|---|---|
| No decay | Half of the peak fails the test, so inserts stop every night. |
| Decay only while the test passes | A half that passes by chance lowers its peak, and then passes more often. A node that stopped by day and returns at night never passes. |
| That, and the peak stays above a third of the maximum | The threshold is then 0.6 / 3, exactly a fifth, so a fifth that the others leave slowly passes half of the time. |
| A half-life of 6 hours | It follows a steeper night, but also a side that shrinks to 45% in four hours. |
| Adopt the second-highest claim of the peers | One liar is harmless, but the largest error of any two nodes spreads to all, for good. |
| **Decay above 70% only, a floor of 5/9, and the peers' median below 70%** | Chosen. |

We rejected the first five by calculation, and did not simulate them. `ExpectedSizeTest` runs the chosen rules for weeks, with noisy
estimates, turnover and a liar. Two details came from asking what new nodes do. The maximum is advertised, or turnover would forget
it. And the upper quartile replaces the median when it is over twice as high, or new nodes that know only the cut-off part would outvote
the old ones.

All runs have `--nodes 200`, the `reference` profile and `returning` churn on both sides. The cut-off side has a seed.

| Scenario | Code | False not-found | Inserts acknowledged while cut off | Acknowledged chunks unreadable after the heal |
|---|---|---|---|---|
| `partition-long --duration 30h --load 2 --seed 3` | 03bcb87 | 0 | 0 of 17 | 0 of 6,268 |
| `partition-shrinking --duration 10h --load 4 --seed 1` | 9f453a2 and this change | 0 | 0 of 16 | 0 of 1,832 |
| `partition-long --duration 30h --load 1 --seed 1` | 806fd0dc | 0 | 0 of 27 | 0 of 4,544 |

Runs of 14 days need 65 to 140 minutes. Each one that we started was interrupted, the longest on its tenth day, and gave no report.

In the shrinking run, 1% of the nodes were ready while the sides were equal, so 3 of the 50 inserts on the larger side were refused.

A week of `day-night`, with this change and the earlier placement and data path, refused none of 164 file and 335 chunk inserts, and at
least 98.1% of the nodes were ready in every minute.
At 806fd0dc, `day-night --duration 48h --load 1 --seed 1` refused none of 136 inserts, and all 439 absent keys got not-found.
Our first `day-night` scenario regained only 182 of 200 nodes by day, because sleeping nodes do not churn. It now also wakes absent ones.

What remains is inherent in a test without a quorum. A side that shrinks as slowly as in a night, and keeps over a third of the nodes,
stays authoritative. So does a ring of only new nodes whose invites state no node count.

## The cost of the 14-day runs

At 5974969f, `partition-long --duration 338h` and `partition-gradual --duration 342h` finished with `--nodes 100 --threads 1 --load 1`, each in about
150 minutes. Their 967,535 and 989,250 fetches had no lost chunk, false not-found, wrong chunk or linked fetch.

Neither has finished at its default size. With 200 nodes
on six idle cores they start at 4.7 simulated minutes a second, and had slowed to 2.2 after 65 minutes, in the ninth day. Allow over
two hours. The main thread then spent 40% of its samples waiting for the others, and 15% in the replica census.
