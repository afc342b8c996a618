# Link parity that survives burst loss

## Problem

One XOR datagram per 13 restored one loss in each half of a chunk. On `mixed`, where losses come in bursts, it mostly
failed. The receiver also inferred a group from the order of arrival, so a lost or overtaken parity datagram spoiled the
next group too.

## Options

| Code with two parity datagrams per chunk | Restores | Chunks delayed at 1% independent loss (computed) |
|---|---|---|
| XOR of each half | One loss in each half | 1.4% |
| XOR of the even and of the odd datagrams | A burst of two | 1.4% |
| **Reed-Solomon** | Any two | 0.2% |

Reed-Solomon needs each member's position. A header on the data would make it something other than QUIC, so the parity
instead lists two bytes of each member. That lowers the largest datagram from 1,440 to 1,382 bytes. A Vandermonde matrix
lets the sender update its rows by doublings on 64-bit words, without keeping the members. The receiver keeps copies, and
computes only after a loss. Parity now takes 7% of the event loops' time in a document, against 4% before.

## How much

`simulate steady --nodes 1000 --seed 1 --warm-up 1m --duration 6m --load 300 --profile mixed`, with the first transfer
engine and file format 1. One run each, of 10,700 chunks and 380 documents.

| p50 / p95 / p99, s | Chunk | Document |
|---|---|---|
| XOR | 1.17 / 2.07 / 2.76 | 6.01 / 9.34 / 10.7 |
| Two rows | 1.12 / 2.04 / 2.84 | 5.78 / 9.32 / 10.9 |
| **Four for the first four chunks after a pause** | 1.06 / 1.88 / 2.65 | 5.59 / 9.36 / 10.2 |
| The same, and then none to a slow peer | 1.05 / 1.83 / 2.53 | 5.62 / 8.72 / 10.0 |

We first chose the last row, and gave it up when a slow reader asked again for 38 of 228 chunks in `SlowDownlinkTest`.
That diagnosis was wrong: over 12 seeds both policies gave the same counts, from 0 to 38. Her documents still keep their
parity, since the last row's gain is within the noise of one run, and only her videos lose it.

Parity follows the data, so four rows cost a lone chunk no time. We did not adapt the rows to a link's loss: most links
carry too few chunks to learn from, and the sender never sees a loss that parity repaired. Under a backlog the old policy
halved its parity. With this code one row made a document slower than two, 1,169-1,172 against 1,147-1,163 ms.

`TransportBenchmark` on an idle 32-core VM, three alternating runs of about 1,230 chunks, one hop of 100 ms:

| One-way time, ms | XOR p90 | p99 | Reed-Solomon p90 | p99 |
|---|---|---|---|---|
| 1% independent loss | 68 | 171, 171, 177 | 68, 67, 67 | 74, 73, 71 |
| 3% in bursts of 3; the new code also has whole-chunk writes and reads | 173 | 490, 598, 589 | 177, 85, 200 | 316, 319, 317 |

## Bursts closed links

At 3% loss in bursts, some runs of either code lost a link. A burst counts datagrams, not time, and a silent link sends
only a dozen before its timeout. Repeated keepalives and their acknowledgements are now sent twice.
