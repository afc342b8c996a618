# Soak

Do memory, descriptors and threads stay flat under load and churn? Descriptors and threads did. **Memory still grows by 2 to 3 MiB an hour, and
[no run has shown a limit](#run-g-the-growth-continues-without-the-jit).** Runs B to H forced collections, which [run I](#run-i-without-forced-collections-and-with-a-maximum-link-age) does not.

Runs A and B had 100 node processes on one 8-core VM, and read `/proc` of each process every minute.

    bin/zircon cluster up --dir /tmp/c --nodes 100 --profile reference --join-rate 1
    bin/zircon bench --dir /tmp/c --duration 60m --cold-rate 10 --zipf-rate 10 --document-rate 0.05 --insert-rate 0.5 \
      --cold-chunks 1000 --popular-chunks 300 --documents 4 --churn returning --warm-up 2s --idle 2s

| | Run A | Run B |
|---|---|---|
| Build | 2dce87c, before `HeapTrimmer` | c97486f and later, which collect after 12 MiB of growth |
| Recorded load, after a preload | 56 minutes; ended before the hour | 34 minutes |
| Crashes | 14 | 6 |
| Requests that succeeded | 68,587 of 68,589; the other two lost their own node | All 41,955 |
| Wrong bytes, false not-found, errors in the logs | 0 | 0 |
| Threads, median (maximum) | 24 (27) throughout | 25 to 26 (30) |
| Descriptors, median (maximum) | 28 (30) throughout | 28 to 29 (31) |

Neither run read its inserts back. Resident memory in MiB, as median (maximum):

| Minute | 0 | 10 | 20 | 30 | 40 | 55 |
|---|---|---|---|---|---|---|
| Run A | 129 (158) | 134 (166) | 142 (169) | 149 (178) | 153 (182) | 159 (187) |
| Run B | 129 (152) | 135 (157) | 135 (156) | 137 (158) | | |

## The growth was garbage

One process of run A got a full collection every 4 minutes. Its live heap stayed between 10.9 and 12.6 MB for 36
minutes. In an untouched one the old generation grew from 22 to 34 MiB: the serial collector expands it and does not
collect it. Run B grew at first too, because slow garbage stays below the 12 MiB trigger for a long time.

From minute 17 of run B, half of the processes got `jcmd GC.run` every 5 minutes. Median resident memory:

| Minute | 14 | 18 | 24 | 32 |
|---|---|---|---|---|
| Collected every 5 minutes | 135.8 | 134.0 | 134.2 | 134.5 |
| Untouched | 135.8 | 137.4 | 139.4 | 140.9 |

`HeapTrimmer` therefore also collects any growth once 5 minutes have passed. That costs one full pause in 5 minutes,
whose length was not measured here. The flat stretch lasted 15 minutes, so it cannot exclude a slow native leak.

## Run C: a full hour

Commit 30ae880 ran the same load for 60 minutes on a 32-core VM that other clusters shared, at load averages of 11 to 382.
There were 14 crashes. All requests succeeded but three that lost their own node, no chunk fetch took over 1.6 s, and all 3,104 acknowledged
items were read back. The figures are medians (maxima) of the 91 to 94 processes that each sample covered. Six more are left
out, because probes with `jcmd` appeared to inflate them. With them, the peak was 141.5 MiB.

| Minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| Resident MiB | 114 (127) | 116 (129) | 118 (130) | 121 (131) | 122 (130) | 123 (132) | 123 (132) |
| Descriptors | 28 (29) | 28 (30) | 28 (29) | 28 (31) | 28 (29) | 28 (29) | 28 (29) |
| Threads | 24 (27) | 24 (27) | 24 (27) | 24 (27) | 24 (26) | 24 (26) | 24 (26) |

Memory rose by 8 MiB in the first 40 minutes and by under 1 MiB in the last 20. The early growth was not attributed.

## Run D: the growth by mapping

Commit ee19923 ran run C's load for 60 minutes on the same shared VM, at load averages of 15 to 210. All requests succeeded but two that lost their own
node, and all 3,104 acknowledged items were read back. The figures are medians from `/proc/PID/smaps`, over the 100 to 88 processes that had not crashed yet.

| Minute | 0 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| Resident MiB (maximum) | 116 (128) | 118 (128) | 119 (130) | 120 (131) | 122 (132) | 123 (135) | 123 (134) |
| Of that, `malloc` | 20.8 | 21.4 | 21.5 | 22.4 | 23.3 | 24.1 | 24.1 |
| Java heap | 18.6 | 19.0 | 19.2 | 19.4 | 19.4 | 19.5 | 19.6 |
| Compiled code | 4.4 | 5.0 | 5.2 | 5.3 | 5.4 | 5.5 | 5.5 |
| Other anonymous mappings | 29.8 | 30.1 | 30.4 | 30.6 | 31.0 | 31.2 | 31.2 |
| Descriptors | 26 | 28 | 28 | 28 | 28 | 28 | 28 |
| Threads | 24 | 24 | 24 | 24 | 24 | 24 | 24 |

The largest share of the 8 MiB is native. It stopped growing only in the last 10 minutes, so a longer run must show that it is no leak.

## Run E: the growth belongs to open links

Commit 67dd41a ran the same load for 135 minutes, at load averages of 6 to 144. Apart from 12 that lost their own node, no request was refused or failed. No chunk fetch took over 1.9 s,
and all 5,353 acknowledged items were read back. The figures are medians over the 100 to 67 processes that had not crashed yet.

| Minute | 0 | 15 | 30 | 60 | 90 | 120 | 135 |
|---|---|---|---|---|---|---|---|
| Resident MiB | 113.8 | 118.1 | 120.0 | 123.3 | 124.4 | 125.5 | 126.4 |
| Of that, `malloc` | 18.7 | 21.0 | 22.2 | 24.0 | 24.7 | 25.7 | 26.4 |
| Descriptors | 26 | 28 | 28 | 28 | 28 | 28 | 28 |
| Threads | 24 | 24 | 24 | 24 | 24 | 24 | 25 |

So run D had not levelled. Memory rose by 9.5 MiB in the first hour and by 2.2 MiB in the second. Probes inflated ten processes, and the peak was 161 MiB.
The largest of the 57 that were never probed ended at 136 MiB.

| Experiment | Result |
|---|---|
| async-profiler's `nativemem` on four nodes, for 10 minutes | 0.8 to 1.2 MiB were allocated and not freed, most by quiche and the rest mainly by the JIT. Large blocks of quiche had sizes of 88 bytes times a power of two, like queues that double. |
| 50 links in one process, 2% loss: 125,000 keepalives, or as many small messages | Under 0.2 MiB of growth after the first fifth of the run |
| The same with 125,000 chunks | 4 MiB in the first fifth, which is 40 kB for each end of a link, and 0.6 MiB in the rest |
| 6,000 dials and closes | No growth after the first fifth |
| After minute 135, ten nodes were paused for 22 s, which closes all their links | Their `malloc` memory in use fell from a median of 28.0 to 23.2 MiB, 90 s after they resumed. Other nodes had used 23.3 MiB at minute 12. |

So the memory returns when the links close. My reading was that each link's queues keep the size of their largest burst, and that
under a light load it takes hours until every link has had one. No run has shown the limit that this predicts. At 256 MiB of native memory a node closes links.

## Run F: 22 times the peak load

If the growth were queues that keep their largest size, a heavy load would fill them at once and then leave memory flat. Commit b819a2d ran
run C's command with `--duration 100m --document-rate 1 --documents 10`, confined to 12 cores. It fetched 1.4 million chunks through
22 crashes. Apart from 7 requests that lost their own node, none was refused or failed, and all 4,310 items were read back.

| Ten minutes from | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|---|---|---|
| Resident MiB, mean of all processes | 130.5 | 135.1 | 136.6 | 137.0 | 137.3 | 137.5 | 137.9 | 138.7 | 138.7 | 139.3 |
| The largest, sampled every 10 s | 150 | 152 | 154 | 157 | 155 | 155 | 155 | 157 | 158 | 158 |

The medians of descriptors and threads stayed at 28 and 25 from minute 5. `malloc` reached 29 MiB within 25 minutes, more than in all of run E, so
the queues did fill. **Memory still rose by 2.3 MiB in the last hour.** In the 81 to 90 processes that had not crashed, the slopes of that hour were 1.6 MiB for `malloc`,
0.5 for compiled code, 0.2 for the heap and 0.4 for other mappings.

Three of 21 readings of `smaps` had one process at 215 to 337 MiB. One had the descriptors of another program, so its id had been reused. The other two probably
counted the heap repeatedly while it was resized: the first exceeded `-Xmx`, and no process had a `VmHWM` above 157 MiB five minutes later.

## Run G: the growth continues without the JIT

Commit e163b7a ran 20 processes on `reference` without churn. They have at most a fifth of the links, and each node got twice the load of run F.

    bin/zircon bench run --dir DIR --duration 6m --cold-rate 4 --zipf-rate 4 --document-rate 0.4 --insert-rate 0.2    # six times

After the first repetition, `jcmd Compiler.directives_add` excluded every method from compilation in ten processes. After each, `jcmd` read
`GC.class_histogram`, `System.native_heap_info` and `Compiler.codecache` of the idle nodes. The figures are means of ten processes, in MiB.

| Repetition | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `malloc` in use, with the JIT | 22.03 | 22.68 | 23.04 | 23.37 | 23.50 | 23.89 |
| The same without it | 22.27 | 22.51 | 22.73 | 22.84 | 22.98 | 23.16 |
| Live heap, without it | 9.77 | 10.09 | 10.14 | 10.16 | 10.19 | 10.20 |

The live heap levels off, and the JIT causes half of the early native growth. **The rest is about 1.5 MiB an hour and hardly slows**, although these few
links should have filled their queues. So run E's reading does not explain it. Its profile also fits a queue of quiche that is never drained while its link is open.

## Run H: the growth follows the traffic

Three clusters like run G's ran at once, with `--duration 120s --document-rate 1`, and with the JIT stopped in all processes after the first repetition.
One then had no load, and one was built with CUBIC in place of BBR. The figures are MiB of `malloc` in use, as means of 20 processes.

| Repetition | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Idle after the first | 21.02 | 20.98 | 20.97 | 20.98 | 20.99 |
| BBR | 20.67 | 21.13 | 21.30 | 21.40 | 21.51 |
| CUBIC | 20.84 | 21.40 | 21.56 | 21.80 | 21.97 |

In these 10 minutes, neither time nor the probes added memory, and the growth was not particular to BBR. The last steps of runs G and H are both about 100 bytes for each
chunk that a node fetches. If that is linear, it is 0.03 MiB an hour at the peak load, so most of run E's growth would be the JIT and queues that fill. The loaded
nodes' live heap also rose, from 9.7 to 10.3 MiB, near the level at which it stopped in run G.

The allocation has not been identified. The next experiment is a `nativemem` profile of a loaded process without the JIT. If a link's state is unbounded, a maximum
age for links would bound it.

## Run I: without forced collections, and with a maximum link age

Commit afd06b04 ran 48 processes on `reference` for 100 minutes, on a 32-core VM at load averages of up to 120.

    bin/zircon bench --dir DIR --duration 100m --cold-rate 5 --zipf-rate 5 --document-rate 0.05 --insert-rate 0.25 \
      --cold-chunks 1000 --popular-chunks 300 --documents 4 --churn returning --warm-up 2s --idle 2s

All 61,797 requests succeeded, besides three that lost their own node. Nothing was read back. No process exceeded 188 MiB, and the
medians of threads and descriptors stayed at 30 and 27.

| Ten minutes from | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|---|---|---|
| Resident MiB, mean of all processes | 155.9 | 163.6 | 167.9 | 170.0 | 172.5 | 172.0 | 172.7 | 172.0 | 172.8 | 173.4 |

After the first hour that mean grew by 1.9 MiB an hour, by least squares. Restarts lower it: the 33 processes that never crashed
grew by 3.2. The run predates the longer keepalive interval and the higher compiler thresholds.
