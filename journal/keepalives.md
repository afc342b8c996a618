# Keepalives and the cost of an idle node

## Problem

An idle machine with 200 nodes was 35 to 39% busy ([where the CPU goes](full-scale-run.md#where-the-cpu-goes)). The goal was half.

We counted on 160 `reference` nodes in one JVM, in a network namespace of their own. With 116 links each they sent 1,775
datagrams a second, where a keepalive and its acknowledgement every 10 s predict 1,856. So nearly all idle datagrams are keepalives.
Only one end sent them, they had no parity, and those of a node already left in one sweep, so those three ideas had nothing to gain.

A datagram cost 0.3 ms and 2.85 wakeups. One of those is the impairment's delay timer, which a real network does not have.

| Share of the samples | |
|---|---|
| Sleeping and waking in `epoll` | 26% |
| The sweep, with the keepalives that it sends | 16% |
| Reading datagrams in QUIC | 16% |
| Sending acknowledgements, a quarter of it from a timer | 15% |
| Reading the socket, with the impairment | 9% |

A link on which each end must notice a crash within 16 s needs those two datagrams. The question was which links need that.

## Options

| Option | Result |
|---|---|
| 20 s on all links | Rejected earlier: a ring neighbor's crash is noticed after 26 s. |
| 60 s on routing and storage links, alone | Not built. After a mass crash, a fifth of them would stay dead for up to 66 s. |
| **The same, but 10 s on all links while two are overdue** | The monitored links sample a mass failure within seconds, and the others are then probed at once. |
| The same with one overdue link | Not built. At 15% hourly churn, one of 213 peers leaves every 112 s. |
| 25 s behind a NAT | Not built. It leaves little margin to a mapping timeout of 30 s. |
| 60 s on the inner links of tunnels | Not built. By our estimate 3.6% of documents instead of 1.1% would start on a dead tunnel, which moves the p99. |
| Sweeps of all nodes at the same instant | Not built. It saves wakeups only in a test machine. |

## What each change gained

    bin/zircon cluster up --dir c --nodes 120 --nodes-per-process 120 --profile reference --path-cache 0 --join-rate 5

The three builds ran once, at the same time, on a 32-core VM at a load average of 55 to 77. These are means per node and second over
140 s, from the fifth minute on.

| | CPU, ms | Datagrams sent | Wakeups |
|---|---|---|---|
| afd06b04 | 2.80 | 9.8 | 27.7 |
| 60 s on routing and storage links | 2.48 | 8.5 | 23.1 |
| **Also on spares; no timer after small datagrams; statistics in the sweep** | 2.30 | 8.1 | 20.2 |

The last three changes were measured together. Only the spares change the number of datagrams.

In so small a network most links are also ring or tunnel links. Among 6,000 simulated nodes, 55% of 197,623 links were monitored at
one end or both, which gives 37% fewer keepalives. Neither size reaches half: the rest belongs to the ring and the tunnels.

## What it costs

    bin/zircon simulate fifth-at-once --nodes 2500 --warm-up 2m --duration 12m --seed 1    # and 2, 3

| | Before | After |
|---|---|---|
| Chunk p99, whole run, s | 0.75, 0.74, 0.77 | 0.74, 0.76, 0.77 |
| Document p99, whole run, s | 1.64, 1.81, 2.02 | 1.60, 1.78, 1.70 |
| Chunk p99 in the minute after the crash, s | 1.35, 1.53, 1.41 | 1.41, 1.43, 1.42 |
| Slowest of about 50 documents in that minute, s | 2.45, 2.14, 2.73 | 2.59, 2.67, 2.55 |
| Absent keys without a definite answer in that minute | 8 of 125 | 5 of 117 |

- A single crash stays unnoticed on an unused routing, storage or spare link for up to 66 s instead of 16.
- Such a link's round-trip estimate gets a sixth of the samples while it is idle.
- The interval tells an observer of the wire that a link is a ring, guard or tunnel link. A ring node has those whether or not
  it reads, and all links of a reader are monitored.
