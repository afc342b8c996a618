# Cluster launcher and benchmark

All figures are from one 32-core VM that other jobs loaded heavily (load average 60 to 145). They compare options with
each other and are not performance results. Each is a single run.

## Controlling the node processes

Partitions and the crash of one node in a shared process need a way into a running process.

| Option | Why not, or why |
|---|---|
| A test endpoint in the HTTP API | A production node would contain a switch that drops traffic. |
| A control socket per process | A paused process misses the command, and the socket's state could differ from `cluster.json`. |
| **Each process polls `cluster.json`** | Chosen. One `stat` every 100 ms. A paused process catches up when it resumes, and the file that scripts read is the state itself. |

A recorded pid may belong to another program by the time `down` runs. A process's start time depends on the boot time as
the clock reports it, so each process carries a random id on its command line instead.

## Keeping reads cold

A p99 needs 1,000 samples, and 1,000 unread 7 MB documents with 12 copies are 84 GB. Evicting by other traffic cannot be
verified from outside a node. So the corpus counts its reads and reports rereads in rows of their own, and
`--path-cache 0` makes a small corpus cold on every read. That setting also removes the cache's help from popular chunks,
so flash crowds need a cluster with caches.

## The demo on two cores

32 JVMs on two pinned cores, until all nodes were ready:

| JVM options | Time | CPU time |
|---|---|---|
| Production | 371 s | about 800 s, with the first seconds of the upload |
| `-XX:TieredStopAtLevel=1` | 150 s | 299 s |

Each process compiles the same code, and half of its CPU time went to the two compilers. The demo uses the second row.
`cluster up` does not, because that option disables the SHA-256 and AES intrinsics and would distort every benchmark.

## Climbing to 1,000 nodes

Four processes of 250 nodes on the `reference` profile, which got 7 to 10 cores between them.

1. **All nodes through four seeds, 10 joins a second.** After five minutes half the nodes had no link, and 49% of 145,000
   dials had failed. One seed had no link itself: 7.5 MB were queued in its UDP socket, which its busy event loop read at
   48 kB/s, so every handshake that it answered had been abandoned minutes before. The launcher now gives each node eight
   earlier nodes and one network seed to join through, and alternates starts between processes.
2. **Spread joins, 6 a second.** At 256 nodes no dial had failed, at about 2 CPU-seconds and 87 dials per join. Then the
   event loops saturated, and the network did not recover in the three minutes after the last join: 29 nodes were ready,
   and each second 640 tunnel builds failed, 2,000 requests were rerouted and 490 links were dialed. The retries alone
   kept the processes saturated. Resident memory was 14 MiB and descriptors were 11 per node.
3. **400 nodes in two processes, 3.5 joins a second, no path caches.** All were ready after 274 s, and used 1.8 cores in all and
   16 MiB each when idle. At 40 chunk fetches a second and one document every 10 s, the processes went from 4 to 11 cores
   within 40 s, and the share of fetches within 5 s fell from 64% to 0. The preload and the run caused 105,000 reroutes
   and 18,000 dials. All nodes were ready again after the load ended, and no answer was wrong.

The join rate must therefore leave the hosts idle time: about 0.25 joins a second for each core.

## A node's API port was in use

Two of three starts of 160 local nodes on one virtual machine failed, on the TCP ports 26196 and 28172. The allocator had
found both free, and took everything below 32768 to be outside the ephemeral port range. That machine was documented for
servers below port 16384 only, so the likely cause is an outgoing connection, such as a readiness probe, that took the port before its node
started. The machine's range was not read, and the collision was not reproduced.

The allocator now reads the range and uses it last. In a network namespace with the range 16384 to 60999, a cluster of 20
nodes got the ports 12161 to 12180. A bind failure now says whether the port is in that range.

## One load for `bench` and `simulate`

Each had its own request kinds, churn models and percentile code, and the mix of the many-host runs existed once as constants
in the simulator and once as four rates in the manual. They had drifted: a document counted as 229 fetches in one and 214 in
the other, so the simulated cluster read 7% fewer. `testbed.load` now holds these once, and `bench --load` uses its mix.

The arrival processes stay apart. `bench` must know the number of cold reads before its preload, so it draws a fixed count of
uniform times. The simulator changes rates during a run and draws exponential gaps. Both are Poisson, in three lines each.

The merge broke stored histories for a quarter of an hour. Jackson writes an enum's `toString`, which the simulator's enum
overrode, and the fixtures held only the one kind that had an explicit name. A test now reads all nine.
