# Whole-chunk writes and reads

The goal is 8 ms of CPU per fetched chunk over all nodes. The profile is flat, and wakeups cost more than bytes
([CPU and memory](cpu-and-memory.md)).

## The transport alone

`TransportBenchmark 20 100 0.01 1 22 SCENARIO`, all variants at the same time on an otherwise idle 32-core VM, three runs.
CPU is in us per chunk and hop, for both ends and the impairment. It depends on how many benchmarks run at once: the old
transport showed 690 beside four others, and equalled the first row when both ran at the same time (791 and 772).

| | `document` CPU | p50, ms | `chunk` CPU |
|---|---|---|---|
| Slices of 4 ms, read pauses of 2 ms | 1,082, 1,092, 1,103 | 1,180, 1,169, 1,167 | 5,241, 4,726, 4,461 |
| Slices of 14 ms, a whole chunk | 964, 950, 895 | 1,174, 1,166, 1,167 | 4,456, 4,309, 4,082 |
| **Also a pause until the chunk is due** | 870, 845, 842 | 1,193, 1,191, 1,190 | 4,233, 4,246, 3,804 |

In a cluster of 24 processes, the twelve with the long pause used 2.9 s of event loop time under load and the others 3.3 s.
The pause costs a document 20 ms, which we accept for a tenth of the CPU.

The earlier delay slept in the event loop, which 14 ms would turn into late timers and an idle uplink. The pause instead
turns the socket's reading off. The impairment holds its datagrams for the same time.

## Copies

A relayed chunk was copied four times in Java: into its frame, out of it, into an encoding and into a direct buffer. The
middle two are gone. The others would need reference-counted buffers in the core, and all array copies together were
under 3% of the samples, so we stopped. The gain was not measured by itself.

## Whole nodes

24 processes on `reference`, three minutes old, 117 chunks a second, load average 50 to 90, one run each. Six of the
processes of the first run had a profiler attached, and the second also has the new transfer engine.

| | Before | After, with [the new JVM options](node-jvm.md) |
|---|---|---|
| ms per fetched chunk, above idle | 22.5 | 16.1 |
| Idle, ms per second and process | 6.8; 5.4 without a profiler | 3.8 |
| Of that the event loop | 2.4; 1.9 | 2.1 |

Both goals are missed. A quarter of the CPU under load is outside the event loop. The idle gain is mostly the testbed's own
polling, now every 500 ms instead of 100: a `zircon node` in its second minute went only from 17 to 14-15 ms a second, half
of it compilation. The event loop's idle cost is keepalives. An interval of 20 s would halve them, but a crashed neighbor
would be noticed after 26 s instead of 16, so it stays. [Keepalives](keepalives.md) has the later solution.
