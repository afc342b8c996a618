# A node's JVM under a limit of 256 MiB

## Problem

The limit of 160 MiB was met by forced full collections, which paused a transfer every few seconds, and by C2 without C1,
which left a starting node in the interpreter ([CPU and memory](cpu-and-memory.md)).

## Options

One cluster of 24 processes on `reference`, four for each variant, on a 32-core VM at a load average of 60. It joined,
stored 170 MB and served 117 chunks a second for 50 s. One run; four nodes resolve about 1 CPU-second.

| Variant | CPU until ready, s | Of that the event loop | Peak resident MiB | Full collections |
|---|---|---|---|---|
| C2 alone, serial collector, forced collections | 12.8 | 3.8 | 129-142 | |
| With C1 | 9.1 | 3.0 | 144-152 | |
| Also the ahead-of-time cache's classes | 6.9 | 2.7 | 154-164 | |
| Also its method profiles | 7.3 | 1.9 | 147-152 | 2 or 3, of up to 149 ms |
| **That with G1 and no forced collections** | 7.7 | 2.0 | 160-171 | 0 |
| Instead serial with `-Xmx96m`, C2 three times later, Netty on `Unsafe` | 6.4 | 2.0 | 154-203 | 0 |

- Profiles move work from the event loop, where a reader waits, to the compiler threads.
- The serial collector fills `-Xmx` before it collects, so the limit would need a heap that the send queues and the
  read-ahead budget can exhaust together. G1 keeps `-Xmx192m` as a reserve and used 48 to 90 MiB.
- We also took the later C2 thresholds of the last row, and not `Unsafe`. The final options gave 7.6 s in another run, so
  the thresholds show no gain by themselves. A join costs 60% of what it did; the goal was half.
- The committed options file first lacked `UnlockDiagnosticVMOptions`, and no node started. Every variant had been run,
  but not the final file.

A `zircon node` that published and fetched 300 MB on loopback peaked at 215 MiB, with no full collection and pauses of 7 ms
at the median and 111 ms at most (load average up to 90). With a profiler attached it peaked at 246 MiB while publishing,
and four concurrent downloads of the file added nothing. Growth over hours was not measured here.

## C2 only for the hottest methods

C2 took 3.6 of the 9 CPU-seconds of a node's first minute. A start repeats the compilations of the cache's training run, in
which 16 nodes share one JVM: 736 methods in 35 s.

Three `zircon node` processes for each variant joined 160 `reference` nodes, and later relayed documents for 110 s. The 32-core VM
was saturated (load average 50 to 80), so that the 160 nodes fell behind, and the load's column is rough. The factors multiply the
JVM's default Tier4 thresholds. The delay is `Tier2ProfileDelayFactor`, which keeps a trained method in C1's code without profiling.

| Variant | CPU in the first minute, s | Of that C2 | CPU under the load, s | Event loop, us per wakeup |
|---|---|---|---|---|
| Training 1, node 3, delay 250 | 9.3, 9.0, 8.6 | 3.6 | 7.1, 6.7, 6.0 | 452-517 |
| Both 20 | 7.4, 6.9, 6.6 | 1.6 | 5.2, 6.3, 5.5 | 523-547 |
| **Both 20, delay 2,500** | 7.1, 6.5, 6.5 | 1.5 | 4.4, 5.0, 5.1 | 480-531 |
| Both 200, delay 10,000 (rejected: a slower event loop) | 6.2, 6.0, 5.8 | 0.5 | 5.5, 4.9, 7.4 | 568-628 |

These showed no gain in the first minute beyond their control's range, in two earlier runs of the same kind:

- A factor of 20 or 200 in the training alone. The recorded counters probably pass the node's lower thresholds at once.
- Less C1 inlining, C1 without branch and call profiles, and G1 without concurrent refinement.

Netty on `Unsafe` gave 7.8 and 8.4 s against 8.8 and 9.4, too little for an API that is being removed. Without the replay of profiles
the first minute cost 7.4 s, but the second 22 ms a second instead of 15. C1 alone has no cipher intrinsics.

`bin/benchmark DIR join steady idle`, with `steady` cut to 50 s, compared afd06b04 with these options and [the new
keepalives](keepalives.md), alternately on an idle 32-core VM:

| 100 processes | Before | After |
|---|---|---|
| CPU per process until all are ready, s | 9.1, 8.9, 8.8 | 7.1, 7.3, 6.8 |
| Cores at 217 fetches a second | 5.75, 5.68, 5.56 | 5.19, 4.93, 5.09 |
| Idle CPU in the second minute, ms per second and process | 6.4, 11.3, 6.2 | 6.5, 8.0, 6.8 |
| Document p50, s | 1.93, 1.78, 1.77 | 1.81, 1.78, 1.79 |

A test process with several nodes keeps the earlier thresholds, since its nodes share the compilation.

## One cache for nodes and commands

The cache is recorded on 16 real nodes behind a delay and losses, with `put`, `get` and `get --invite`. That adds 9 s to a
build. It grew from 42 to 63 MB, which raises `get --help` from 0.63 to 0.79 CPU-seconds against the release. A second
cache for commands without a node would avoid that for another recording.

## The maximum age of a link

quiche's queues double in rare steps and never shrink.

| Option | Objection |
|---|---|
| Close an old link, and let the protocol dial again | Breaks its tunnels and requests, and looks like a departure to ring neighbors |
| Close it when it is idle | Guard and ring links always have holders, and the time would show when a link is in use |
| Use two connections at once | The receiver must buffer to keep control messages in order |
| **Pause each direction for a round trip, and move to a new connection below `Link`** | A handshake, 8 ms at both ends together, for each link in 45 minutes |

The steps travel on the old connection, because readers share a certificate: the new connection's id and certificate alone
would let another reader on the path take over a link. The simulator does not model renewal.
