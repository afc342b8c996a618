# Scheduling requests over tunnels

## Problem

A 7 MB document is 214 chunks behind one root chunk. One volunteer's uplink carries 70 chunks a second, so the file must
be spread over tunnels whose round trips differ by a factor of four and whose relays sometimes coincide.

All figures here are from the simulator on `reference`, with cold chunks, 500 to 1,000 documents a run, and the reader
taking the first 214 of 228 chunks unless stated. The simulated transport was plain QUIC with an initial window of 32.

## Each change by itself

| Change | Nodes | Document p99 ms, before | After |
|---|---|---|---|
| First 214 of 228 chunks, instead of all of 214 | 2,000 | 3,223 | 2,695 |
| A file may use 8 tunnels instead of 6 | 1,000 | 3,932 | 3,944 |
| Two tunnels per guard, enforced | 1,000 | 3,697 | 2,673 |

The second row was a wrong guess at the 3.9 s tail. Printing the arrival times of the slow documents showed a constant
70 chunks a second from start to end, always at nodes that had joined last: they had built all 8 tunnels through the
first guard that connected. The pool now builds through any guard that has fewer than two, and retires the surplus.

## The initial window

| Window per tunnel | 100 nodes, seed 1 | 100 nodes, seed 2 | 1,000 nodes | 400 nodes, `mixed` |
|---|---|---|---|---|
| 58 | 4,485 | 3,520 | 2,673 | 11,339 |
| 28 | 3,501 | 3,594 | 2,881 | 9,712 |
| 18 | 3,344 | 3,227 | 2,712 | 8,888 |

I expected the largest window to win, since it sends the whole document at once. It assigns every chunk before anything
is known about the tunnels, and the slowest one then decides. A window of 18 forces the file onto all 8 tunnels and lets
the fast ones take the rest. Duplicating the last requests on idle tunnels was rejected on paper: a duplicate takes 0.75
s, and the tails that remained were 0.3 to 0.5 s.

## Queues must hold a window

With the simulator's first limit of 1 MiB per link, relays dropped frames of a 2.9 MB window and 2 of 10 videos failed.
The transport's limit per tunnel has to stay above the client's largest window.

## Inserts collapsed under overload

The first preload of 100 real nodes moved 0.4 MB/s and coordinated 11,685 inserts for about 2,500 chunks. The simulator
reproduced it. An insert costs its coordinator 11 uploads, so its uplink queue grew to seconds; the previous hop and the
client both took that delay for loss and sent the chunk again, and each duplicate cost 11 more uploads.

Four changes went in together and were not measured apart: a coordinator runs 6 inserts at a time and queues the rest,
a hop waits 8 s instead of 1.5 s before it reroutes an insert, the client's insert timers are four times longer, and the
first insert window is 6 instead of 20.

| Simulated load | Before | After |
|---|---|---|
| 100 nodes, one publisher, 3,000 chunks (39.3 s at the uplink's rate) | 44.8 s | 45.0 s |
| 100 nodes, 20 publishers, a document each | 46.0 s, 173 failed, 10,639 coordinated | 25.1 s, none failed, 4,572 coordinated |
| 16 nodes, 5 publishers, a document each | 62.2 s, 500 of 1,140 failed | 27.3 s, none failed |

## Work stealing, after all

Real nodes had a document p99 of 4.07 s. We logged each request and answer of 120 documents, on 100 real nodes in one
process at 1.2 documents a second. The transport was not the cause: congestion windows stayed at or above their floor, and
uplink estimates were near the true rate.

In the slowest documents all requests were out after 1.3 to 2.1 s. One guard, which several documents shared, then
delivered 10 to 20 chunks a second for up to 3 s more, while the other tunnels were idle. Hardly any hedge was sent,
because the hedge delay follows the tunnel's latest latency, which grows as its queue drains. The tails that had made
duplicates look useless, above, came from a network with less load per node.

`WorkStealer` estimates each tunnel's interval between answers. Once nothing is queued, it repeats the slowest tunnel's
newest requests through the fastest, while that should gain time, and at most once for 5 answers.

| Simulated document time in s, p50 / p99; 30ae880 with a mix of 96% documents for the first two rows | Without | With |
|---|---|---|
| 100 nodes, 260 chunks/s, seeds 1 to 3, about 1,000 documents each | 2.32 / 4.08, 2.26 / 4.02, 2.33 / 3.84 | 2.25 / 3.47, 2.23 / 3.20, 2.27 / 3.38 |
| 200 nodes, `mixed`, 60 chunks/s, 590 documents | 6.98 / 12.46, maximum 15.0 | 6.28 / 11.28, maximum 17.3 |
| 600 nodes at 25 times the peak load, 910 documents | 4.32 / 17.95 | 3.33 / 15.71 |

- On real nodes, where each of 264 documents drew at random whether to steal, p90 fell from 4.62 to 4.13 s and p98 from
  5.51 to 4.89 s, for 16 duplicates per document. That build had no limit on duplicates.
- The required gain matters little: 250, 400 and 600 ms gave a p99 of 3.49, 3.44 and 3.50 s, against 3.68 s without. An
  initial window of 12 gave 3.47 s, and one of 26 gave 3.92 s.
- In that real run the median fell from 3.4 s in the first minute after a restart of all nodes to 2.6 s in the fourth.
  Tunnels that were built while few nodes were up probably share those nodes until they expire. This was not confirmed.
