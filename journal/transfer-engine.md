# One transfer engine

## Problem

At 9f453a2 a download moved one chunk at a time through three programming styles, eight mechanisms sent duplicates, five
attempt limits nested, and the simulator had its own copy of both ends. No part saw a whole file, so none could know that
a late chunk did not matter because parity covered it.

## Design

`Forecast` predicts an arrival time for every open fetch. The same numbers choose a tunnel, limit what is in flight and
justify a duplicate. A tunnel that is silent, one that is slow and a single lost chunk all appear as a late forecast, so
they need no separate mechanisms. `RequestGroup` tells the scheduler how many late chunks the file can ignore.

The exit gets no deadline. It would serve only to drop work that the reader has given up, and `TunnelCancel` does that
sooner and at every relay.

## Each change by itself

Simulated, seed 1, with one change switched off at a time. Times are p50 / p99 of cold documents in s. Differences under
0.1 s at p99 are noise. [The file format](file-format-2.md) has the gain of key paths. The balance of guards was corrected
before any of these runs, and is no part of them.

| `steady --nodes 2000 --load 600 --duration 9m`, 1,100 documents | Time | Duplicates |
|---|---|---|
| All changes | 1.27 / 1.58 | 0.7% |
| No key paths | 1.52 / 1.86 | 0.3% |
| A pool of 8 tunnels instead of 12 | 1.32 / 1.59 | 0.4% |
| A file uses 12 tunnels instead of 8 | 1.25 / 1.48 | 1.0% |
| The document is not sent at once (0.4 s of queue) | 1.29 / 1.65 | 2.6% |
| No duplicates | 1.27 / 1.54 | |
| Rounds every 5 ms instead of 40 | 1.27 / 1.58 | 0.7% |

I expected more tunnels to matter. They hardly do, because six guards carry 385 chunks a second and the downlink 345.
A file therefore still shows its keys to 8 exits, and 4 tunnels stay free for other requests.

| `steady --nodes 600 --load 3000 --duration 2m`, 50 times the peak | Time | Single chunk, p99 |
|---|---|---|
| All changes | 2.48 / 4.61 | 1.00 |
| No cancellation | 2.79 / 5.76 | 1.07 |
| No duplicates | 2.52 / 4.93 | 0.99 |
| No pacing at exits | 2.48 / 4.50 | 0.99 |

| `steady --profile mixed --nodes 1000 --load 200 --duration 15m` | Time | Duplicates |
|---|---|---|
| All changes | 3.23 / 8.06 | 9% |
| No speed class in the handshake's answer | 3.77 / 8.72 | 12% |
| A fixed 250 ms for greedy routing | 3.26 / 8.46 | 20% |

## 32 readers of one document on 48 nodes

They need every uplink for about 13 s. Meanwhile 200 unrelated chunks are fetched. Rows are cumulative, over 2 to 4 seeds.

| Change | Retries | Unrelated chunks: p50 | Slowest |
|---|---|---|---|
| The engine, with the old refusal at 10 backlogged links | 46,000 | 3.8 s | refused |
| Exits pace bulk fetches, hops refuse by queue delay, and 2 tunnels stay free | 2,200 | 1.8 s | 3 of 400 refused |
| Exits keep the root while a request is open, and 4 tunnels stay free | 2,000 | 1.7 s | 2 of 800 refused |
| A sparse flow's chunk goes first | 1,800 | 1.0 s | 3.3 to 4.0 s |

Readers received 9% more chunks than they needed, mostly parity that was past the guard when the document completed.

## A network of 100 nodes

There a file's tunnels often share a node: one of the 25 nodes of a color is a guard and also a stem node.

| `steady --nodes 100 --load 290 --churn none --duration 20m`, without videos: one document a second | Time |
|---|---|
| As built | 1.79 / 3.23 |
| A file uses 6; 10; 12 tunnels | 1.82 / 3.53; 1.72 / 3.11; 1.58 / 2.85 |
| 0.5 s; 0.35 s of queue | 1.84 / 3.32; 1.87 / 3.22 |
| Duplicates for a gain of 50 ms, whatever the downlink | 1.79 / 3.09 |
| Duplicates once a fifth of the parity is late; once all of it is | 1.78 / 3.71; 1.80 / 3.38 |

Only all 12 tunnels help clearly. I kept 8: the gain is 0.1 s at 2,000 nodes, each file would cost half as many handshakes
again and show its keys to as many more exits, and no tunnel would stay free for other requests.

Two of four simulated videos took 42 and 44 s for the same reason. Replacing the slowest tunnel of an underused guard brought
both to 35 s. A second video started in up to 2.6 s while the forecast put it behind the first one's backlog, and in at most
1.8 s (36 starts) once it knew that tunnels take turns at a guard.

## Publishing

Simulated on 600 nodes, a document takes 5.6 to 5.9 s on `reference`. A publisher with 100 Mbit/s saves 393 MB in 44.5 s,
which is 71% of its uplink as payload. On `mixed` a document takes 11 to 19 s from an uplink of 20 Mbit/s or more, about
20 s from 8 Mbit/s and 63 to 88 s from 1.5. Larger insert windows did not change those.

## Wrong guesses

- **A video sent 14% duplicates.** With 0.9 s queued in each tunnel, the noise in a tunnel's rate looked like a gain of
  several hundred ms. A queue of 0.4 s, and a higher threshold while requests wait, brought that to 1%.
- **A slow downlink looks like slow tunnels.** Tunnels that happen to drain first seem idle, and took 41 duplicates of 228.
  The reader cannot know her downlink, but she knows the highest rate that she has seen. While chunks arrive at over half of
  it, a request that Little's law explains is not repeated. Without the first condition, one slow guard was never relieved.
- **One late tunnel is usually one lost packet.** It made a slow reader repeat 37 of 228 requests in 2 of 12 seeds. A large
  share now waits a second round trip unless another tunnel is late too. On 600 `mixed` nodes, duplicates fell from 4.2 to
  3.3% and the median from 3.55 to 3.46 s. The minute after a crash did not change beyond noise (p95 2.51 and 2.42 s).
- **Answers are not in order.** The forecast put the oldest request first, and so never repeated the last chunks of a slow
  guard, which were behind 20 that nobody needed any more. It now assumes that needed chunks come last.
- **A retry must avoid the guard, not only the tunnel.** With two or three tunnels through a guard that dropped inserts,
  an insert could use up its time on that guard alone.
- **The root need not be inserted last.** Nobody has the link before all chunks are saved. That takes one insert and its
  confirmation off every upload.
