# What the evidence for denials costs an insert

Release 0.2.0 (dd1113b) and b172c31 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. b172c31 also has the other
fixes of 0.3.0, so no difference can be attributed to one change. The VM's processors waited 1 to 359 s for their host in a run.

    bin/zircon cluster up --dir DIR --nodes 60 --nodes-per-process 3 --path-cache 0 --profile reference --join-rate 4
    bin/zircon bench preload --dir DIR --cold-chunks 300 --popular-chunks 20 --documents 0 --video-files 0
    bin/zircon bench run --dir DIR --idle 1s --warm-up 20s --duration 60s --cold-rate 3 --zipf-rate 0 --insert-rate 5 \
      --document-rate 0 --kill-fifth-at 30s

| Measure | Samples per run | dd1113b | b172c31 |
|---|---|---|---|
| Insert p50 before the crash | 142 to 162 | 1.23, 1.33, 1.30 s | 1.28, 1.31, 1.29 s |
| Insert p50 around and after it | 143 to 159 | 1.28, 1.36, 1.35 s | 1.53, 1.43, 1.39 s |
| Slowest insert | | 10.1, 9.4, 8.7 s | 11.3, 11.1, 11.2 s |
| Chunk p50 around and after the crash | 86 to 97 | 358, 385, 380 ms | 375, 390, 368 ms |
| CPU time of the whole run | 1 | 491, 527, 501 s | 513, 560, 558 s |

No request was refused or failed, and no answer was wrong.

## The later fixes

5974969f and e21fa540 ran alternately on the same kind of VM, three times each. The commands had 36 nodes, 120 cold chunks at 2 a second, 10 s of
warm-up, and a crash at 18 of 36 s. The candidate has the reports of omitted replicas, and the lag that nodes assume after a mass failure.

| Measure | Samples per run | 5974969f | e21fa540 |
|---|---|---|---|
| Insert p50 before the crash | 81 to 95 | 1.28, 1.21, 1.29 s | 1.28, 1.32, 1.28 s |
| Insert p50 around and after it | 89 to 104 | 1.60, 1.51, 1.65 s | 2.09, 1.73, 1.62 s |
| Slowest insert | | 11.5, 9.4, 12.1 s | 10.6, 20.3, 9.0 s |
| Slowest chunk | | 1.5, 0.6, 1.3 s | 1.2, 2.2, 2.0 s |
| CPU time of the whole run | 1 | 264, 261, 264 s | 252, 287, 271 s |

Again no request was refused or failed.

## Confirmed reports and the entry color

27c40543 and 066ff668 ran likewise, with 150 cold chunks at 3 a second and 8 s of warm-up. No request was refused or failed.

| Measure | Samples per run | 27c40543 | 066ff668 |
|---|---|---|---|
| Insert p50 before the crash | 83 to 100 | 1.32, 1.25, 1.28 s | 1.27, 1.29, 1.30 s |
| Insert p50 around and after it | 80 to 104 | 1.65, 1.72, 1.59 s | 1.79, 1.70, 2.07 s |
| Slowest insert | | 12.3, 10.5, 11.4 s | 8.1, 19.0, 11.4 s |
| `cluster up` | 1 | 20, 19, 20 s | 29, 54, 21 s |
| CPU time of the whole run | 1 | 293, 269, 273 s | 283, 290, 268 s |

The cause of the start that took 54 s was not sought.
