# Why a real document was slower than a simulated one

A document is a burst over links that were idle. `TransportBenchmark 20 100 0.01 1 22 document [ROUND_TRIP]` sends 54
chunks through each of 4 chains of 4 hops; its floor is about 1,050 ms at 100 ms and 1,170 ms at 160 ms. Figures are
from three alternating runs on an idle 32-core VM, each of about 60 documents, so "max" is one sample.

## Nodes underestimated their uplinks

In three of nine runs, a relay with 2.5 MB/s paced itself at 0.53 MB/s, and documents through it took 4.4 s. In the
others the lowest of 80 estimates was 1.6 to 2.0 MB/s. The simulator has no such error.

We blamed a busy receiver, but the wrong samples clustered at 520 and 850 kB/s. Arrival times showed two probes at once
and the rest 15 ms later: after one DATAGRAM frame Netty reads no more until the batch ends, and batches had been
lengthened from 4 to 15 ms to save acknowledgements. A low result also selects a short train, which repeats the error
until four samples agree. The handler now asks for the next frame, and a train with a long gap gives no result.

| | Lowest estimate, kB/s (exact: 2,375) | p50, ms | max, ms |
|---|---|---|---|
| Before | 1,959, 525, 2,039 | 1,247, 1,289, 1,247 | 1,504, 4,396, 1,536 |
| After, with [the new parity](link-parity.md) | 2,301, 2,333, 2,278 | 1,180, 1,169, 1,167 | 1,270, 1,300, 1,293 |

## The congestion window

200 datagrams are 116 ms of the uplink. `reference` has round trips of up to 160 ms, and acknowledgements wait 15 ms.

| p50, ms | 200 datagrams | **400** |
|---|---|---|
| 100 ms | 1,193, 1,191, 1,190 | 1,172, 1,172, 1,169 |
| 160 ms | 1,526, 1,510, 1,477 | 1,334, 1,335, 1,336 |
| 100 ms, 3% loss in bursts | 1,536 (two runs did not end in time) | 1,443, 1,462, 1,451 |

quiche keeps the initial window as a floor, so this weakens congestion control further. A whole document pushed into a
10 Mbit/s downlink took 6.9 s with either window, but cost 78 kB per chunk and hop instead of 62 (one run each, on a busy
machine). Only the reader knows the sum over her tunnels, so her request window has to prevent that.

Flow control (1 MiB per stream, 4 MiB per link) is above a link's share of a document, and was left alone.

## Cut-through at tunnel relays: rejected

The simulator promised 0.06 to 0.09 s. We measured its simplest form, a chunk as three frames that relays forward one by
one. A document took 1,190, 1,202 and 1,201 ms against 1,172, 1,172 and 1,169, and 1,150 us of CPU per chunk and hop
against 840. Each third needs its own parity and short datagram, which adds 5% to the bytes, and a document is bound by
its relays' uplinks. Forwarding within one frame would avoid those bytes, but it would hold a relay's uplink at the pace
of the slowest sender and wake the relay for every datagram. It could save at most 14 ms per relay, and was not built.
