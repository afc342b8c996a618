# The transfer engine against 0.1.0 on 100 processes

## Problem

Release 0.1.0 met its document goal only in the simulator, which had its own copy of the data path. The gains of
[the transfer engine](transfer-engine.md) were also found in the simulator, so they needed a check on real processes.
[Performance](../docs/performance.md#real-processes) has the main figures.

## Method

9f453a2 and b336a13 ran alternately, the release first. Each preloaded its own cluster once, and so read its own file
format. Each run restarted all processes and began with `steady`, after 1 s of warm-up, so the figures include JIT
compilation. Only b336a13 went on to `video` and `publish_documents`, and only its stores held the two videos. A second VM
ran 02ac68b9 with `publish_documents crash`, from a preload without videos.

| `steady` | 9f453a2 | b336a13 |
|---|---|---|
| Document p95, s | 4.27, 4.86, 3.94 | 2.60, 2.48, 2.67 |
| Slowest document, s | 6.09, 6.28, 5.09 | 3.48, 3.76, 3.69 |
| Chunk p50, ms | 416, 420, 426 | 407, 392, 408 |
| Cores at load | 5.89, 5.62, 5.64 | 4.37, 4.52, 4.84 |
| Peak resident MiB, median process | 134, 134, 133 | 173, 173, 172 |
| Core-seconds that the VM waited for its host, whole run | 78, 2, 49 | 8, 3, 321 |

## Findings

- The document's p99 fell by 40%, its p50 by 30% and the CPU time per fetch by 21%. Each gain exceeds the release's range.
  The chunk's p99 did not change measurably. The commits also differ in JVM options and link parity, which were not timed apart.
- The simulator predicts the miss of the 2.6 s goal although none of its nodes waits for a core. That points to the protocol
  in [a network this small](transfer-engine.md#a-network-of-100-nodes), and not to the JVM or the machine.
- The simulator had no mix with the rates of `steady`: `archive` has videos, and `bench` is mostly single chunks. `--mix documents`
  was applied to b336a13 for the comparison. Its results were known before the real ones, and no parameter was fitted to these runs.
- b336a13 precedes [the decoys](decoy-downloads.md). At c1a5f238, which has them, the same seeds give a p50 of 1.80, 1.77 and
  1.82 s and a p99 of 3.27, 3.32 and 3.31 s. `steady` has not run on real processes with decoys.
- One video took 41.1 s, in a run in which the VM hardly waited for its host. The cause was not examined.
- As the first step of new processes at 02ac68b9, publishing a document took 6.87 s at the median and at most 9.27 s (12 samples).
  After `steady` at b336a13, the slowest took 8.28 s.
- A report assigns a request to the phase in which it starts. The crash minute thus omits the transfers that the crash
  interrupts, and the slowest document of those runs, 4.31 s, started just before it.
