# Transport: latency on idle, lossy links

## Problem

A fetch crosses about eight links, and each relay forwards only whole messages. A chunk is 24 datagrams, so at 1% loss
one hop in five needs a retransmission. Most links are idle until a chunk comes, so slow start would cost a round trip
on each hop too.

QUIC was chosen before this work, from one link of 100 ms, 1% loss and 20 Mbit/s: 32 KiB on an idle link, with the
request, took 116 ms at p50 and 254 ms at p99, against 219 and 607 ms with TCP BBR. TCP CUBIC carried 1.2 Mbit/s. QUIC
also permits hole punching. It costs two to five times the CPU of TCP.

## Method

`TransportBenchmark`, 100 ms, 20/100 Mbit/s and 1% loss unless stated. `document` sends 54 chunks through each of 4
chains of 4 hops, after an idle gap. Its floor is about 1,050 ms: 4 x 64 ms for the first chunk and 790 ms for the rest.
The variants were system properties in the commit "Measure the uplink and add a transport benchmark".

The 32-core VM was shared with other work, and its load average is given with each figure. Runs at a load above 60
varied more between repeats (document p50 from 2.2 to 6.6 s) than between variants, and are not used for comparisons.
Most comparisons are one run per variant, started at the same time, so only large differences mean much.

## Forward error correction

| One-way time in ms, p50 / p90 / p99 (load 11) | None | Parity after each message, small datagrams twice |
|---|---|---|
| 100 bytes | 51 / 52 / 54, max 188 | 51 / 52 / 52, max 56 |
| Chunk | 65 / 163 / 181 | 65 / 66 / 192 |
| Document | 1404 / 1540 / 1685 | 1319 / 1461 / 1569 |
| Dial and one message (load 20, before the fix below) | 364 / 374 / 959 | 365 / 369 / 378 |

Parity sits below QUIC because a stream hides data that follows a gap, and because handshakes and retransmissions gain
too. The data datagrams stay plain QUIC: the receiver XORs whatever came since the last parity and compares counts.

One parity per chunk leaves 2.8% of hops with two losses, two leave 1.4% and three 1.0% (computed). The measured p99
was 195 ms with groups of 13 and of 9, so 13 is used while the uplink has room (8% overhead) and 30 under a backlog (4%).
XOR does little against bursts: at 3% loss in bursts of 3, a chunk took 66 / 174 / 546 ms. An interleaved or
Reed-Solomon code is the next thing to try there. A sustained transfer later got
[a budget for parity](nat-and-slow-links.md#parity-filled-the-downlink).

## Streams and the initial window

| Document, p50 / p99 in ms (load 23; the uplink estimate was still noisy) | |
|---|---|
| Pool of 32 streams, window of 200 packets (two runs, one under a profiler) | 1553 / 2340, 1711 / 2198 |
| One stream | 1831 / 2374 |
| Window of 32 packets | 1823 / 2521 |

A stream per chunk was not built. The pool isolates losses in the same way without creating a Netty channel per chunk.

We expected BBR to shrink its window after idle periods or at a loss above 2%. A trace at 4% loss showed that quiche
never goes below the initial window, so 200 packets is also a floor. That keeps lossy links fast: 6.5 MB at 5% loss in
bursts took 5.0 s at p50 with BBR, while CUBIC stalled for a minute and lost links (load 119).

The floor has a cost. A 10 Mbit/s reader that is sent a whole document through 4 tunnels at once overflows its
downlink: 7.9 s against a floor of about 6.2 s, and 50 kB sent per chunk instead of 37. A window of 80 gave 7.0 s and
46 kB (load 75). Only the reader knows the sum over its tunnels, so its request window has to prevent this.

## The handshake took three round trips

A datagram trace showed each end waiting for one more datagram before it sent its hello. The handshake completes inside
Netty's send path, and Netty checks for completion only after a read. `CodecPair.pollHandshake` feeds it an
undecryptable datagram. A dial plus one message fell from 365 to 274 ms.

## Acknowledgements

Netty acknowledges after every batch of reads. Ending a batch at most every 4 ms cut the bytes that a reader returns
from 493 to 283 per chunk. Document time (1296 and 1290 ms) and CPU (1401 and 1352 us per chunk and hop) hardly changed.

## Measuring the uplink

A delay-based controller was rejected without being built: a node with one active link cannot tell its own queue from a
stalled peer, and rarely sends enough to recover from a wrong decrease. Packet trains also give an estimate before any
traffic, which a node needs in order to advertise its capacity.

| Attempt | Result |
|---|---|
| First-to-last arrival time, 65% quantile of 9 | Means of 10 to 21 MB/s for a 2.5 MB/s uplink, because a busy receiver reads a train at once. Some 1.5 Mbit/s nodes never got a sample, since long trains lost their last probe. |
| Least-squares spacing, largest cluster, short train after a miss | 1.5 Mbit/s: 174 to 179 kB/s used (178 is exact). 20 Mbit/s: 2.05 to 2.68 MB/s (2.375 is exact). |
| The same on an overloaded machine | Clusters formed at the receiver's processing speed, and on links that were limited by their window. Samples above 25 MB/s are now ignored, trains use idle links, a cluster must be a majority, and a receiver whose event loop lags does not report. |

## Overload at a seed

With 1,000 nodes joining through 4 seeds on an overloaded machine, a seed lost all its links and did not recover. Its
socket held 7.5 MB, of which it read 64 datagrams per wakeup, so every datagram was older than the dial timeout. The
receive buffer is now 1 MiB, one wakeup drains it, and at most 16 handshakes start per batch. That run has not been
repeated with this change.

## CPU and memory

One chunk costs about 0.5 ms of CPU at both ends together on loopback, and 1.35 ms with the impairment, JIT compilation
included. The profile of the latter is flat: 34% Java, 32% kernel, 22% quiche. Enabling `Unsafe` and disabling Netty's
leak detection gained 4%. Reading a `ByteBuf` word by word in the parity loop took a quarter of the Java samples, mostly
in reference-count checks, so it now reads a `ByteBuffer` view. GSO and GRO were not used. They halved the CPU on an
unpaced link in the earlier measurement, and were [added later](cpu-and-memory.md).

With 66 nodes and 8,432 link ends in one process, a link end took 7 KiB of heap and about 55 KiB of resident memory in
total. Idle, all of them together used 13% of a core.

## Netty 4.2.21 behavior that the code works around

- `QuicConnectionPathStats.peerAddress()` has the bytes of its port swapped. A link now keeps its first address.
- With the default limit of 2 connection ids, a link stopped working when the dialer's port changed repeatedly.
- Stream data sent to a dialer's old address is [not retransmitted](nat-and-slow-links.md#a-migrated-link-stayed-open-and-delivered-nothing).
- After a new inbound stream, no stream of the connection is read until `read()` is called or the batch ends.
- A change of the socket's writability visits every connection, from inside a write.
