# The independent promise check

## Problem

Tests by the author of a mechanism share its assumptions. The history checker was written from the requirements,
the manual and the commands' help, without reading the core, the node, the simulator or the benchmark. Its rules are in
`docs/history-checker.md`. They were fixed before the first run and have not changed.

## What is promised

| Promise | Source | Check |
|---|---|---|
| A fetch never returns wrong data, for chunks, files and ranges | requirements, `http-api.md` | `verified-bytes` |
| A 201 has the body's SHA-256, or a link | `http-api.md` | `verified-bytes` |
| A failure in mid-body aborts the connection | `http-api.md` | `verified-bytes`: a complete body must have all bytes |
| No fault makes a saved item not-found | `architecture.md` | `no-false-not-found`, on both sides of a partition |
| An acknowledgement follows k = 12 copies; caches do not count | requirements | `ack-after-k` |
| Saved items survive the loss of a fifth, and churn | requirements, `architecture.md` | `durable` |
| A crash loses no confirmed chunk | `volunteering.md` | `durable` after `restart-all` |
| The answer is the bytes, not-found, or retry-later with `Retry-After` | requirements, `http-api.md` | `defined-answer` |
| A chunk fetch ends "always within 5 s" | `http-api.md` | `answer-within-5-s` |
| 99% of fetches finish within 5 s while a fifth is crashed or cut off | requirements | `available`, in every minute |
| A node with an old or empty disk gives no wrong answer | requirements | all of the above, with requests at starting nodes |
| Logs, metrics, status and `state.json` hold no key, link or file name | `architecture.md`, `data-directory.md` | `no-traces` |
| `cluster add` and `restart` return when the nodes can fetch | `testbed.md` | `available` applies from that moment |
| The k copies are fsynced, and survive a power loss | `architecture.md` | **Not checked**: SIGKILL keeps the page cache |
| The k copies are in the key's neighborhood | requirements | Only indirectly: other nodes find them |
| No node holds both the requester's address and the serving node | requirements | **Not checked**: needs a node's memory |
| Logs name no per-request peer; no field reveals the reader; cache timing | `architecture.md` | **Not checked** |
| Directories, resumed uploads, tickets, limits, the browser page | `http-api.md`, `reading.md` | **Not checked** under faults |

## How a black box sees k copies

| Option | Assessment |
|---|---|
| Freeze or kill all nodes after an acknowledgement, and count | Exact, but it gives one sample per outage and cannot be combined with other faults. Not built. |
| Query each node's SQLite index | Shows commits, but a reader takes locks, and would run the recovery of a killed node's log. Not built. |
| `zircon check` | Asks the system under test. |
| Take the sizes of all slot files when the 201 arrives, then search those slots for the bytes | **Chosen.** It takes no lock and covers every insert, including those during faults, when a replica is most likely to be late. |

The count can be too high: a copy may arrive while the 201 travels, or in a reused slot during the search. It is not
loose in practice: 97% of the chunks in run 1 had exactly 12 copies, so one missing copy would have shown.

`HistoryRunTest` plants two defects through a proxy before real nodes. One acknowledges at once and inserts just before
the first fetch, so only the copy count can detect it. The other answers 404 once for each saved chunk. Both are
detected, as is a key planted in a log. `HistoryCheckerTest` breaks each rule in a synthetic history.

## Results

100 processes on one machine with 32 cores, `--profile reference`, default rates: about 28 fetches and 2 inserts a
second. Other work overloaded the machine, so the latencies are upper bounds; "load" is the highest load average.
"Fetches" are those that `available` covers, and p99 is that of the worst window.

### Run 1: five scenarios

    bin/zircon history run --dir DIR --step 45s --partition 90s --seed 1858564082 \
      --scenario kill-fifth,pause-fifth,partition-fifth,wipe-fifth,restart-all

| Phase | Load | Fetches within 5 s | p99, ms | Inserts at healthy nodes |
|---|---|---|---|---|
| No fault | 166 | 1,116 of 1,116 | 847 | 104 of 104 |
| A fifth killed | 132 | 1,000 of 1,000 | 1,138 | 91 of 91 |
| Their restart with old disks, and after | 127 | 1,473 of 1,473 | 768 | 133 of 133 |
| A fifth paused, and after | 90 | 1,691 of 1,692 | 1,301 | 151 of 151 |
| A fifth cut off for 90 s, and after | 74 | 2,456 of 2,457 | 1,345 | 226 of 226 |
| A fifth restarted with empty disks, and after | 74 | 1,501 of 1,502 | 1,589 | 140 of 140 |
| All killed and restarted, and after | 148 | 1,020 of 1,020 | 732 | 93 of 93 |
| Read-back | | 1,075 of 1,075 chunks, 57 of 57 file reads | 725 | |

Every chunk had at least 12 copies at its acknowledgement and at the end. The cut-off side acknowledged nothing and
denied nothing until the partition healed.

**`answer-within-5-s` was broken 120 times; all other promises held.** The late answers took 5.0 to 6.3 s, 119 of them
were 503, and all came from nodes that were starting: one in `wipe-fifth`, and the rest while 100 JVMs started at once.
An ordinary refusal arrives after 4.80 to 4.82 s, which leaves a cold JVM 0.2 s. The host has a share in this, since even
a refused connection took the client up to 2.7 s.

### Run 2: a partition of 10 minutes, then every node replaced

    bin/zircon history run --dir DIR --scenario partition-fifth,replace-all --seed 1110965805   # commit 4a81e11

| Phase | Load | Fetches within 5 s | p99, ms | Inserts at healthy nodes |
|---|---|---|---|---|
| No fault | 96 | 1,363 of 1,363 | 703 | 127 of 127 |
| A fifth cut off for 10 minutes | 84 | 10,334 of 10,335 | 1,173 | 973 of 973 |
| After healing | 66 | 1,222 of 1,222 | 750 | 113 of 113 |
| A tenth replaced each minute, ten times | 102 | 12,783 of 12,785 | 1,196 | 1,169 of 1,169 |
| After that | 100 | 1,326 of 1,326 | 693 | 122 of 122 |
| Read-back | | 2,553 of 2,553 chunks, 131 of 131 files | 674 | |

**All promises held.** Every chunk had at least 12 copies at its acknowledgement and at the end, when no original node
was left. The cut-off side refused 215 chunk inserts, and acknowledged 13 pending ones only after the partition healed.

### Run 3: all nodes restarted, after a fix

Commit c453c2a refuses chunk requests at once until a node has its first tunnel. The nodes of run 2 were killed and
restarted with it.

    bin/zircon history run --dir DIR --scenario restart-all --step 10s --seed 3   # commit b7285a9

**`answer-within-5-s` was still broken, 2 times instead of 119**: two 503 answers after 5.2 and 5.5 s, from starting
nodes, at load 170. All other promises held, and all 157 chunks were read back. The remaining cause is not established.
The next steps are a run on an idle machine, and a deadline with more than 0.2 s of margin.

## Run 4: after the last fixes

At c27b90a, 100 processes on `reference`, load average 5 to 77:

    bin/zircon history run --dir DIR --step 45s --partition 90s --scenario kill-fifth,pause-fifth,partition-fifth,wipe-fifth,restart-all

All nine checks held, the 5 s limit at starting nodes included. Every fetch at a healthy node of the main side succeeded, with
a p99 of at most 1.5 s in each phase. All 1,050 acknowledged chunks had 12 or more copies at their acknowledgement and were read
back. The 10-minute partition and the replacement of all nodes were last run at 4a81e11.
