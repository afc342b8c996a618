# CPU per fetch and memory under transfers

The goals are 4 ms of CPU per fetched chunk, summed over all nodes, and 160 MiB resident. The first measurements gave
18 ms and 174 MiB.

## Method

40 nodes in one process, without path caches, on an otherwise idle 8-core AMD EPYC VM:

    bin/zircon cluster up --dir c --nodes 40 --nodes-per-process 40 --profile loopback --path-cache 0 --join-rate 4
    load="--dir c --cold-rate 10 --zipf-rate 0 --insert-rate 0"
    bin/zircon bench preload $load --duration 10s --document-rate 0.2
    bin/zircon bench run $load --warm-up 25s --duration 25s --document-rate 0.8

A run fetches 4,530 chunks. It includes some JIT compilation, and async-profiler sampled during 15 s of it. Each figure
is one run, and equal runs differ by up to 25%, so small differences mean nothing.

## Roofline

These are estimates. A chunk crosses about 5 links in a small network and 8 at 40,000 nodes. One link needs AES-GCM at
both ends (16 us at 4 GB/s), about 8 copies (26 us at 10 GB/s), at most one SHA-256 (16 us) and two system calls (20 us).
That is 0.08 ms, or 0.4 to 0.65 ms per fetch. The bytes are therefore a small part. The rest is the cost of each of the
24 datagrams in quiche and Netty, and the cost of waking a thread whose caches are cold. On a 20 Mbit/s link a chunk
arrives over 14 ms and wakes the receiver up to 24 times, which no offload removes.

| Share of the samples on `reference`, on a busy 32-core VM | Before | After the first three changes |
|---|---|---|
| All samples in 15 s | 24,859 | 17,372 |
| System calls | 32% | 19% |
| of which sleeping in `epoll`; sending | 14%; 13% | 6%; 7% |
| quiche | 19% | 24% |
| Stack traces of Netty's leak detection | 2% | 0 |
| Protocol logic and tunnel cryptography | 3% | 4% |
| Parity | 1.3% | 1.5% |

## Attempts

| ms per fetch | `loopback` | `reference` |
|---|---|---|
| Before | 6.7 | 19.6 |
| Leak detection disabled, alone | 5.2 | 18.3 |
| **Also GSO, GRO, reused read buffers, and spacing at the impairment's receiver** | 4.7, 3.7 | 17.7, 17.6 |
| The same with `Unsafe` and the pooled allocator (rejected) | 5.1 | 17.7 |
| Before, and the bold row, on the busy 32-core VM | | 21.1, 12.5 |

- The offloads and the reused buffers were measured only together. GRO needs 64 KiB per read, which must not be
  allocated for each acknowledgement.
- The impairment released datagrams each millisecond, which left GSO nothing to combine. Its sender now releases a run at
  once and its receiver restores the spacing. This changes the instrument, so only the `loopback` column isolates the
  product.
- We expected the offloads to halve the cost on `reference`. They gained 4% on the idle VM, where wakeups dominate, and
  much more on the busy one. A chunk that crosses one idle link alone costs 5 ms there, and 1.3 ms inside a document.
- A coarser delivery timer in the impairment would have lowered the `reference` figure. It was not built, because a real
  slow link wakes the receiver at least as often.

Acknowledgements and pacing were measured with `TransportBenchmark 20 100 0.01 1 20`, two variants at a time. CPU is in us
per chunk and hop, for both ends and the impairment.

| Acknowledgement interval, slice | `document` CPU | p50, ms | `chunk` CPU | p50, p99, ms |
|---|---|---|---|---|
| 4 ms, 4 ms (6 runs) | 1,269 to 1,394 | 1,228 to 1,286 | 4,731 to 5,645 | 66, 73 to 198 |
| **15 ms, 4 ms** | 1,115, 1,163, 1,312 | 1,228 to 1,262 | 4,066, 4,655, 4,715 | 66, 169 to 170 |
| 15 ms, 8 ms (rejected: no clear gain, and small messages wait twice as long) | 1,105, 1,161, 1,213 | 1,246 to 1,280 | 4,155, 4,417, 4,510 | 66, 169 to 198 |

A dial costs 24 ms in `TransportBenchmark`. The profile of that whole process has 24% in the JIT compilers and only 4% in
BoringSSL's handshake, so a cheaper key exchange would gain little, and nothing was changed.

## One process for each node

The runs above share one warm JVM, which hides two costs. These used 32 processes on 8 cores of a busy 32-core VM:

    bin/zircon cluster up --dir c --nodes 32 --profile reference --path-cache 0 --join-rate 4
    bin/zircon bench run --dir c --zipf-rate 0 --insert-rate 0 --cold-rate 100 --document-rate 0

### A young node had no cryptographic intrinsics

A preload ran at 0.2 MB/s for 30 s and ended at 7 MB/s. Minutes later `GHASH.blockMult`, the Java fallback, still had 5%
of the event loops' samples and 23% of the HTTP and disk threads'. C2 uses the AES-GCM intrinsic only when it compiles the caller,
which runs once per chunk. At the real peak load that takes hours. `node.options` now lowers the thresholds of four such
callers.

| us per 32 KiB of AES-GCM, in a loop that encrypts and decrypts | Chunks 21 to 40 | 81 to 160 | 321 to 640 | 1,281 to 2,560 |
|---|---|---|---|---|
| Default thresholds | 658 | 710 | 688 | 45 |
| **Lowered** | 90 | 57 | 38 | 25 |

### Wakeups

A lone chunk cost the event loops 30 ms and 130 wakeups. Even the heap trimmer's trivial check cost 0.14 to 0.25 ms per
wakeup on this VM. `WakeupCoalescer` sleeps while a message is incomplete. The variants alternated every 3.6 s in one
cluster, for 6 rounds:

| Sleep | Event loop ms per fetch (range) | Wakeups per fetch | A document's root, p50, in another run with 100 nodes in one process |
|---|---|---|---|
| None | 32.1 (29.2 to 37.2) | 139 | 440 ms |
| **2 ms** | 28.9 (26.6 to 31.9) | 102 | 449 ms |
| 4 ms (rejected: latency is the main goal) | 25.3 (22.4 to 29.4) | 84 | 471 ms |

- The impairment delivers once per millisecond, and a real 20 Mbit/s link every 0.6 ms, so a real node should gain more.
  The impairment also pays the sleep twice, at the socket and at its timer. It was not changed.
- Acknowledging only when a message is complete saved 5% of the wakeups and no CPU (25.4 against 25.1 ms). An interval of
  24 ms gave 24.8 ms. Both were dropped.

### What is left

The profile is flat. With the 4 ms sleep, the event loops had 74% of all samples and the JIT compilers 10%.

| Share of the event loops' samples, for lone chunks | |
|---|---|
| Kernel, half of it sleeping and waking | 22% |
| quiche and BoringSSL | 21% |
| The impairment's own code, without the wakeups that it adds | 8% |
| Protocol logic and tunnel cryptography | 5% |
| Netty's visit of writable streams; reading streams for each datagram | 3.6%; 3% |
| The rest, mostly Netty's pipelines, buffers and timers | 37% |

The same code costs 4.5 to 5.4 ms per fetch on `loopback` in one process (30ae880, load average over 80; the first run
gave 8.1 ms and completed only 1,591 of 4,530 chunks, which was not examined). It costs 9 to 10 ms on `reference` with 100
nodes in one process, and 22 to 36 ms in separate processes. The likely cause is cold caches after each wakeup; the VM has no hardware
counters to confirm that.

The two stream items were therefore left alone. The remaining large step is QUIC packets of 16 KB that the parity layer
splits into datagrams. We estimate its gain at a quarter, which would not reach 4 ms, and did not build it.

### Dials and idle nodes

A handshake is 25 datagrams. A dial and its close cost 7.8 ms at both ends together in a warm JVM (458 dials): 41% in
quiche and BoringSSL, 12% in the kernel and 11% in verifying certificates. The earlier 24 ms included JIT compilation and
links that were never closed. No part is worth changing, so only fewer dials make a join cheaper.

An idle process with 31 links used 7.5 ms a second: 3.3 in the event loop, 2.6 in the testbed's polling of `cluster.json`,
and 0.6 in the heap trimmer. This was not improved. Starting a process and joining cost 14 to 19 CPU-seconds, of which
over 40% is JIT compilation. An ahead-of-time cache for nodes is untried.

## Memory

One node with the production options joined 99 others on `reference`, then published and fetched a file.

| Peak resident MiB | Idle | Publishing | Fetching |
|---|---|---|---|
| Before, 300 MB | 123 | 309 | 310 |
| Before, 100 MB | 118 | 307 | 306 |
| **`HeapTrimmer`, 60 MB** | 114 | 150 | 151, 156 |

The suspects were the read-ahead and the insert window, and both were wrong: only 22 MiB were live. A chunk in flight
outlives the 8 MiB young generation, and the serial collector of JDK 25 expanded the old generation up to `-Xmx` before
it collected it. The earlier test had transferred too little to show that.

A lower `-Xmx` would turn several concurrent transfers into an `OutOfMemoryError`. The node instead requests a full
collection whenever the heap has grown by 12 MiB, and the heap then shrinks in one step to 110% of what is live. The cost
is a pause every 2 to 4 s during a transfer, of 57 to 136 ms on a VM at a load average of 70. G1 was not tried.

After 18 minutes of relaying documents, 102 processes had peaks of 151 to 170 MiB, so the goal is still narrowly missed.
About 120 MiB lie outside the heap, among them 20 MiB of compiled code and 29 MiB of class metadata.

Two runs then gave each of four sets of JVM options to 8 of 32 processes, under 147 chunks a second for 80 s. Each variant
has the figure of its own run's control in parentheses.

| Options | Median peak, MiB | Event loop CPU in the last 40 s, s | CPU until ready, s |
|---|---|---|---|
| Netty on `Unsafe` | 137 (137) | 4.0 (3.8) | 14.6 (15.3) |
| `Unsafe`, later C1 compilation and less C1 inlining | 128 (137) | 4.2 (3.8) | 16.4 (15.3) |
| `Unsafe`, C2 alone, threshold 5,000 | 121 (137) | 4.6 (3.8) | 17.6 (15.3) |
| Less C1 inlining | 139 (138) | 3.3 (3.3) | 17.2 (16.4) |
| The same, C1 later, C2 earlier, and no relocation of the class archive | 133 (138) | 3.1 (3.3) | 17.2 (16.4) |
| **C2 alone, threshold 1,500** | 123 (138) | 3.3 (3.3) | 19.3 (16.4) |

Test clusters with several nodes in a process keep tiered compilation.

## Retries while publishing

A quarter of the attempts had been retries on an overloaded machine. On an idle VM, publishing 300 MB made 52 retries in
19,553 attempts, and at load averages of 60 to 90 it made 1.4% and 3.8%. The earlier share was not reproduced, and CPU
starvation is the likely cause.
