# Process footprint: memory and start-up

Two goals: a loaded node in 160 MiB resident, path cache excluded, and `zircon get` within 0.5 s of the same fetch over
HTTP. All figures are from a 32-core Linux VM with JDK 25.0.3 that other work overloaded (load average 50 to 190), so times
are inflated and only comparisons within one run mean much.

## Memory

With SerialGC and a small heap, an idle node with 15 links took 126 to 143 MiB, and 157 to 218 MiB after one 7 MB insert.
The first guess, the Java heap, was wrong: it held 20 MiB. The `malloc` heap held 109 MiB, and `jcmd
System.trim_native_heap` released 58 to 90 MiB of it. That was the JIT's temporary memory, which glibc keeps.

Method: 16 node processes on loopback, started with different options through `ZIRCON_JAVA_OPTS`, so that all variants
relay and store the same traffic at the same time. For 60 s one node published and another fetched 10 MB files. The
overloaded machine completed only three transfers, so this measures the JIT's warm-up more than sustained throughput.
Resident MiB, sampled each second, path cache included; each cell lists the nodes that ran the variant.

| Options | Median | Maximum | CPU seconds |
|---|---|---|---|
| Before: JIT defaults, no trimming | 181, 186 | 184, 195 | 32, 34 |
| **Chosen** (`node.options`) | 118, 119, 124, 126 | 124, 128, 130, 144 | 24, 24, 24, 26 |
| Chosen, without `TrimNativeHeapInterval` | 121, 127 | 130, 144 | 23, 24 |
| Chosen, with the default inlining limits | 129, 132 | 148, 150 | 31, 35 |
| Chosen, with 12 compiler threads | 120, 123 | 128, 141 | 24, 26 |
| Chosen, with Netty on `sun.misc.Unsafe` | 117 | 131 | 23 |
| Chosen, with C2 only | 107 | 116 | 28 |
| Chosen, the fetching node | 118 | 156 | 26 |
| Chosen, the publishing node | 149 | 174 | 29 |

- The three JIT measures overlap: removing any one costs little, removing all costs 60 MiB. Lower inlining limits also cut
  the CPU time of the first minutes by a quarter. Their effect on a fully warm node is not measured.
- C2 alone saves 12 MiB more, but leaves a starting node in the interpreter for longer. It is the next option to try.
- `TieredStopAtLevel=1` is excluded, since SHA-256 and AES-GCM are fast only with C2's intrinsics.
- A publishing node misses the goal: its insert window grows the Java heap to 62 MiB, and SerialGC shrinks the heap only in
  a full collection. `-Xmx192m` stays, because an `OutOfMemoryError` is worse than a larger process.
- Longer transfers later reached 309 MiB: see [CPU and memory](cpu-and-memory.md) for the cause and the fix.
- Not measured: a node with 80 links, or with a 50 GB store.

## Start-up

`zircon get` of a small file took about 0.75 s more than `curl`. Medians of 7 to 9 alternating runs:

| Change | Before, ms | After, ms |
|---|---|---|
| An ahead-of-time cache, trained on `put` and `get` | 794 | 746 |
| Stack maps added to picocli, whose Java 5 classes the cache skips | 765 | 674 |
| No replay of the cache's method profiles (`get --help`) | 630 | 448 |
| `picocli.disable.closures`, which avoids a class path search (`get --help`) | 630 | 467 |
| `ArchiveRelocationMode=0` (rejected: within noise, and it disables address randomization) | 674 | 721 |
| The cache with stack maps and without profiles, against no cache; CPU time 1,258 against 847 ms | 988 | 724 |

In the last run, `bin/zircon get` took 683 ms (588 to 863) and `curl` 70 ms, at a load average of 116. Recording the cache
adds about 12 s to a build. Only the subcommand that runs is constructed, and the dependencies are one unsigned JAR.

## Detecting a stale build

Comparing modification times fails after a copy of the tree, which rebuilds needlessly or needs Maven where there is none.
The build directory is instead named after a checksum of the sources. Builds are then immutable, so a rebuild cannot
disturb a running node, and concurrent builds need a lock only to save work.
