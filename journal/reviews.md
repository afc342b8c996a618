# Reviews of checks

A check that its author replaces or relaxes gets a review by a model that did not write it, which tries to get planted
violations past it. The verdicts on the message fuzzer and the senseless-peer test are in [fuzzing.md](fuzzing.md).

## The simulator's check of `unlinkable` (1207eff)

Accepted. The table gives linked fetches, with 32 nodes, 40 cold fetches and seed 1. Each leak goes to all of the
sender's peers. The count is of sealed requests, so a fetch that is sent again counts again.

| Planted leak | Old check | New check |
|---|---|---|
| None | 0 | 0 |
| A hop probes the request's key | 40 | 40 |
| A hop probes the key of the chunk in the answer | 0 | 40 |
| A hop pulls that key | 0 | 40 |
| A hop stores that chunk | 0 | 80 |
| A hop routes a lookup of the key's location | 0 | 0 |
| The reader probes the key itself | 0 | 0 |
| The reader routes a count of the key itself | 2 | 0 |

3a9c5ba added lookups to the check; I did not repeat that plant. Queries that the reader itself sends are still not followed.

My first plants were in `FetchCoordinator` and were never reported. At 32 nodes the last hop nearly always holds the
chunk, so that class probably did not run. A plant needs a positive control too.

## Six days of disk history instead of two

Accepted for replica counts, with a reservation for repair traffic. If the starting disks held too many copies, their
count would fall and repair would rise during a long run. `simulate steady --load 0.01 --nodes 400`, stopped after 10 hours, with
the change applied to 2622141:

| Seed | Mean copies of sampled keys: at the start; range of 2 h means | Repair in hours 0 to 4, kB/s | In hours 4 to 10 |
|---|---|---|---|
| 1 | 17.4; 17.1 to 17.4 | 26.2 | 27.1 |
| 2 | 17.7; 17.4 to 17.7 | 30.8 | 37.2 |
| 3 | 17.4; 17.5 to 18.1 | 36.8 | 45.4 |
| The author's, 500 nodes | | 38.5 | 41.1 |

The count is stationary. Repair rose in all four runs, by 14% on average, although a model with unbounded disks predicted
that the history errs toward more traffic. These networks are small and noisy, but a run of four hours may understate repair.

## Smaller replacements

| Change | Verdict | Plant |
|---|---|---|
| `EvictionTest` waits for the deletion that it starts from (b9eed65) | Accepted | If a copy under eviction counts as committed, the test fails with 11 copies. |
| `OverloadTest` no longer expects refused lookups, since that mechanism is gone (4f4e0f8) | Accepted | If an overloaded hop reroutes lookups, `RouterTest` fails. |

Reading 4f4e0f8 showed that lasting lag limited routine repair to 16 kB/s or less, which is slower than churn. A
scenario cannot show that, because one pull of a sampled key stands for 35 MB. 09d7a58 ends the delay after 4 minutes.

## The benchmark and the history checker

Read for checks that cannot fail and for miscounts. Percentiles are nearest-rank, failures rank above every latency,
and latency starts at the scheduled time. One gap: a node whose process died by itself left the client pool like one
that the run had crashed, so it showed in no figure. The report now warns of it. The history checker keeps sending to
such a node, and reports the unanswered requests.

## The manual, followed literally

The demo, the recipe for 16 nodes, the `curl` examples, the Java example, the page and about 55 bad inputs, from a new clone.

- Five of the 16 logs ended with "The network is too small", which had passed seconds later. The log now says so.
- `get --invite` with a running volunteer's invite started a second node of that identity. The volunteer lost its tunnels
  repeatedly for 30 s, and the command timed out after 45 s. Only reader invites are accepted now.
- `get --invite FILE --data-dir DIR` never opened `FILE` if a node ran on `DIR`, even a node of another network.
- `get --json -o /dev/null` printed nothing and exited with 0.

## A link closes after an address change (0c94cd6)

Accepted. The new test passes, and with the product change reverted it times out waiting for the acceptor's close. It
covers data in flight to the old address, which the old test did not, and a new dial after two of its three changes.
The test itself dials; only `LinuxNatTest` checks that a node does so. It cannot tell whether the dialer received the
close or timed out.

## Two audit experiments

Both were read and not run.

| Change | Verdict |
|---|---|
| The stem observer subtracts the minimal round trip (a8a702d) | Stronger. It sees immediate reactions again, the limits are unchanged, and a new assertion fails if it misses them. |
| The real linking experiment inserts through all nodes (dee24e3) | Not weakened. The fetches, the control and the limit of 0 are unchanged, and inserts were never scored. |

## The answer deadline at start-up (5ed32df)

Reading found no bug. A fetch that needs 2 to 4.7 s is cancelled in a node's first 15 s, so its retry starts over.
`ChunkEndpointsTest` uses a new server, so it now reaches only the 2 s timeout, and no unit test covers the 4.7 s one.
