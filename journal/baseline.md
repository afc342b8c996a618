# Real processes: the baseline against the tuned build

`baseline` (4d6adac) is the first complete build. 346db4d adds the changes of [CPU and memory](cpu-and-memory.md) and
the protocol tuning of the same period, such as 6 guards instead of 4.

## Method

100 processes on `reference`, without path caches, on one 32-core AMD EPYC VM that ran nothing else. The commits ran
alternately, baseline first. To save time, the baseline preloaded one corpus on `loopback`, and each run resumed a copy
of that cluster after its profile and process count were edited in `cluster.json`. The data was thus equal in all runs.

    bin/zircon bench preload --dir c --cold-chunks 1000 --popular-chunks 20 --documents 10 --video-files 1 --seeks 1
    # Each run:
    bin/zircon cluster up --dir c --nodes 100 --profile reference --path-cache 0 --join-rate 10
    load="--dir c --zipf-rate 0 --insert-rate 1 --document-rate 0.4 --idle 1s"
    bin/zircon bench run $load --warm-up 20s --duration 40s --cold-rate 25 --videos 1 --seeks 20
    bin/zircon bench run $load --warm-up 1s --duration 26s --cold-rate 42 --kill-fifth-at 1s

The load starts 20 s after the last JVM is ready, so JIT compilation is a large part of the CPU time. With the video, the
clients fetch about 350 chunks a second, which is 35 times the peak load per node.

## Results

Each cell lists the three runs in order. Times are in seconds.

| Measure | Samples per run | `baseline` | 346db4d |
|---|---|---|---|
| Cold chunk, p50 | 1,000 | 0.47, 0.46, 0.46 | 0.52, 0.46, 0.46 |
| Cold chunk, p99 | 1,000 | 0.86, 0.90, 0.78 | 0.99, 0.78, 0.78 |
| Document, p50 | 16 | 3.3, 3.2, 3.1 | 4.0, 2.7, 3.1 |
| Document, maximum | 16 | 5.1, 7.0, 6.5 | 6.4, 3.8, 5.8 |
| Video | 1 | 69.6, 71.6, 50.8 | 49.7, 42.1, 41.8 |
| First megabyte | 1 | 1.3, 1.6, 1.2 | 1.5, 1.2, 1.4 |
| Seek, p95 | 20 | 2.48, 2.41, 2.53 | 3.01, 2.33, 2.30 |
| Insert, p50 | 40 | 2.0, 1.7, 2.7 | 2.1, 1.6, 1.8 |
| Insert, maximum | 40 | 12.5, 12.0, 33.0 | 12.8, 15.7, 29.8 |
| Cold chunk in the 25 s after a fifth is killed, p99 | 1,049 to 1,061 | 1.50, 1.48, 1.42 | 1.45, 1.32, 1.40 |
| Chunk fetches refused in the run with the kill | about 1,090 | 1, 0, 0 | 1, 0, 2 |
| Document in the same 25 s, maximum | 10 or 11 | 7.0, 3.9, 4.1 | 4.3, 3.5, 4.7 |
| CPU per fetch, ms | 14,200 | 38.7, 37.3, 40.6 | 36.5, 29.6, 32.7 |
| Peak resident MiB, mean of the processes | 100 | 131, 130, 131 | 130, 129, 129 |
| Peak resident MiB, largest process | 100 | 305, 305, 306 | 158, 164, 152 |
| Wrong bytes, false not-found | | 0 | 0 |
| Time that the VM's cores waited for its host | | 237, 73, 46 | 570, 3, 14 |

The video, the CPU time and the largest process improved by more than the baseline's range. The other rows did not
change measurably. The first run of 346db4d was the worst in most rows, and its host took 570 core-seconds from it.

The slowest inserts take 12 to 33 s in both builds. The cause was not examined. These runs start just after a restart of
all nodes; in the long run the slowest of 972 took 6.8 s.

## The long run on three hosts

A p99 needs 1,000 documents, so [setup A](../docs/performance.md#real-processes) ran once, for 18 minutes. Its document
p99 was 4.07 s (3.9, 4.1 and 4.1 s by host), and all 1,959 acknowledged items were read back after the crashes.

- The hosts started up to 68 s apart. Two of them missed the first attempt at a crash, which killed only 6 nodes, during
  the last minute of one host's steady run. The crash was then repeated on all hosts with the remaining 96 nodes.
- The preload saturated all three VMs, because every JVM was still compiling. 100 processes need more than 24 cores then.
- The build preceded the 15 ms acknowledgement interval.
