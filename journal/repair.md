# Repair and the evidence for not-found

## Problem

Repair is the network's largest flow. It must keep up with churn within a quarter of each uplink, on stores of up to 1.5
million keys, and a node that lacks a chunk must know whether it may deny it.

## Lazy against eager

Simulator, `reference` profile, seed 1, one run each. The traffic includes 8% for headers and retransmissions. These runs
preceded the link model's parity packets, which add another 9%.

| Churn | Policy | kB/s per node | Goal | Live copies, mean / lowest | Mean hops | Chunk p50 ms |
|---|---|---|---|---|---|---|
| `returning`, 240 nodes, hours 24-48 | lazy | 36 | 35 | 14.7 / 9 | 1.42 | 453 |
| | eager | 60 | | 18.5 / 10 | 1.32 | 447 |
| `permanent`, 400 nodes, hours 4-8 | lazy | 199 | 230 | 12.0 / 7 | 1.71 | 485 |
| | eager | 275 | | 14.8 / 8 | 1.52 | 468 |

No run lost a chunk or denied a saved one. Lazy repair saves 28-40% for 0.1-0.2 hops, and is the production policy. With
parity it meets the `permanent` goal and misses the `returning` goal by about a tenth. The remaining excess comes from the
limited view: see [replica placement](replica-placement.md).

## Pacing

`zircon simulate fifth-at-once --nodes 1000 --duration 20m --seed 1 --repair lazy|naive`:

| Policy | Peak minute, kB/s per node | Highest uplink share over 10 s | Document p99 in the failure's minute |
|---|---|---|---|
| Lazy, paced | 483 | 23% | 3.9 s |
| Naive: eager, unpaced, no grace period | 9,183 requested | 100% | 5.3 s |

The uploader holds each answer for its transfer time at the allowed share. Pacing at the puller alone cannot bound a holder
that many nodes pull from. The price is time: the lowest replica count was still 6 a quarter of an hour after the failure.

The first version estimated a key's copies from the visible holders alone. It marked healthy keys as critical, and used 65%
of some uplinks in a steady network. Counting one copy for each color that is out of view removed that.

## The keys with the fewest copies

At 40,000 nodes the lowest count stayed near 4 for over ten minutes after the loss of a fifth, and reached 4 under plain
`permanent` churn. The grace period was not the cause, since such keys skip it. There were three:

- Holders served pulls in order of arrival.
- All recipients of a key gave it the same urgency, so its twelfth copy competed with the sixth of the next key.
- A node at the edge of a replica set misjudges the count.

We compared rules on 100 nodes with 2,500 keys of 1 MB, after a crash of 30, in steps of 10 s. The table has the seconds
until every key had 7 and 8 copies, for seeds 9 to 12.

| Rule | 7 copies | 8 copies |
|---|---|---|
| Order of arrival (1de4bcd) | 40, 220, 310, 60 | 370, 310, 390, 200 |
| Holders serve the lowest copy count first | 40, 170, 230, 70 | 250, 310, 340, 190 |
| The count plus the recipients that precede the puller | 90, 230, 140, 110 | 160, 310, 220, 170 |
| The count plus half of them | 40, 120, 150, 100 | 150, 300, 220, 160 |
| **The same, with hidden copies in proportion to the visible ones** (85735cf) | 40, 130, 160, 90 | 160, 250, 220, 170 |

The last row also has two smaller changes: a pull is critical up to priority 4, where it was up to 3 copies, and a node
with urgent pulls reconciles 8 s after any departure. We did not measure those by themselves. Assuming that every hidden
node has its copy gave keys with 4 copies a priority of 5 to 7, and the last of them waited over 7 minutes. A limit of one
consecutive turn for each sender, against false priorities, cost up to 60 s more than a limit of four. It is three.

`zircon simulate fifth-at-once --churn permanent --nodes 2000 --warm-up 10m --duration 20m --load 3 --seed 1`, one run
each, with a histogram added to the census. The fifth crashes in minute 5, and further departures bring a group of keys
to 4 copies in minute 13. Of about 21,000 keys:

| Keys with 4, 5, 6 and 7 copies | 1de4bcd | 85735cf |
|---|---|---|
| Minute 5 | 0, 118, 484, 1,140 | 0, 146, 446, 1,163 |
| Minute 13 | 24, 62, 444, 854 | 18, 44, 357, 784 |
| Minute 16 | 22, 54, 375, 765 | 4, 39, 277, 651 |
| Minute 20 | 17, 46, 329, 743 | 0, 24, 221, 543 |

`zircon simulate steady --churn permanent --nodes 1000 --duration 2h --load 2 --seed 1`, summed over 121 counts of about
11,000 keys:

| Keys with | 6 copies | 7 | 8 | 9 | 10 | kB/s per node |
|---|---|---|---|---|---|---|
| 1de4bcd | 42 | 85 | 688 | 11,397 | 61,540 | 190 |
| 00a2da8 | 0 | 1 | 331 | 10,691 | 73,254 | 186 |

The proportional estimate has a cost. A node that sees few members of a replica set can give a healthy key priority 4. In
this run 203 pull requests were critical although no key had fewer than 7 copies, against none before, and a holder's
share reached 67%. The simulator's routine share trusts the flag, so it does not show these. The flag therefore
now assumes that hidden nodes have the key. That left 7 such requests, for newly inserted keys, and 0, 28, 240 and 539 keys
in minute 20 of the run above. The flag ignores the order of the recipients, so all of a critical key's pulls carry it
until the next reconciliation. A node from which 5 members are hidden never sets it, and leaves that to the closer nodes.
A first test put the copies on random members and passed under the old rule too. `RepairTest` puts them on one side of the key.

No order can raise the count at the moment of the crash. What remains after it is bandwidth: keys share their holders in
groups, and 5 holders at a fifth of 20 Mbit/s need 7 minutes to copy 1 GB once.

## Concurrent evictions

An eviction needs 12 other copies, but the routed count included surplus ones. A copy also became committed again when
its node's radius widened during the deletion. `EvictionTest` reached 11 copies in both ways. The count now has a flag for
committed copies, and a key stays surplus from the start of its count. Making every count omit surplus copies would have
been simpler, but `zircon check` would then report readable files as lost in a full network.

## A wrong guess about the simulator

The first `returning` run gave 130 kB/s. The protocol was not the cause. The disks started with exactly 12 live copies, and
the surplus that makes returning churn cheap takes a day to build: 92 kB/s in hours 0-4, 48 in hours 4-24, then 36.

`DiskHistory` then gave the disks two days of modelled history. Its first version drew each node's past independently of
its remaining session, and gave 61 kB/s. The surplus surrounds the nodes that come and go, and those leave next. With the
two drawn together, four seeds of 400 nodes for 2 h gave 37, 40, 46 and 76 kB/s, parity included. The last had six full
nodes, and pulls by nodes far from the key, so a node's range now ends at three quarters of its view.

Two days were too few. At 40,000 nodes the first four hours cost 51 kB/s, and at 10,000 the later ones 38. A model with the
production placement rule, 800 nodes and unbounded disks gave these payload rates in the 8 h after each history:

| History | Step | kB/s | Mean live copies |
|---|---|---|---|
| 2 days | 45 min | 30.1 | 16.2 |
| 2 days | 15 min | 27.9 | 16.6 |
| 4 days | 45 min | 26.5 | 17.1 |
| **6 days** | 45 min | 24.4 | 17.6 |
| 6 days | Every arrival and departure | 20.4 | 18.3 |

The history now has six days, the mean life of a disk. **This changes the instrument, not the product.** The model suggests
that it still overstates the traffic, but runs of the protocol do not confirm that. An independent check with 400 nodes,
seeds 1 to 3, found the live count stationary, and the rate higher in hours 4-10 than in hours 0-4 each time: 26 to 27,
31 to 37 and 37 to 45 kB/s. So quote the hours after the fourth. `zircon simulate steady --load 0.1`, in kB/s per node:

| Nodes | Seed | Duration | Hours 0-4 | Later | Commit |
|---|---|---|---|---|---|
| 500 | 1 | 20 h | 38.5 | 34.7 | 2622141 with this history |
| 1,000 | 2 | 16 h | 37.3 | 35.0 | 00a2da8 |
| 1,000 | 3 | 16 h | 39.4 | 32.1 | 00a2da8 |

Two-hour means range from 22 to 51 kB/s at these sizes, so this does not show that the goal of 35 is met.

## The needless copies are the margin

Under `returning` churn 48% of the pulls arrive when the neighborhood has 12 copies (1,000 nodes, 2 h, 1de4bcd). Nearly
all are a color's third copy, by a node that cannot see all holders. But such a copy saves a later pull. In the model,
with 400 nodes and every event, hours 48-96:

| Rule | Payload kB/s | Relative risk of a loss when a fifth fails |
|---|---|---|
| **Production** | 28.3 | 1 |
| Global knowledge | 25.2 | 2.6 |
| Defer to any closer member without a copy | 29.1 | 0.8 |
| The same, but only the closest one pulls if hidden nodes could complete the 12 | 28.2 | 1.0 |
| None pulls if hidden nodes could complete the 12 | 24.9 | 3.1, and 0.3% of keys stay below 12 |

Even global knowledge saves only 11%, and every saving thins the margin, so the rule is unchanged. Not tried: repair
needs no parity packets, which are 8% of its bytes.

## A node that could not sync

A real node on `mixed` once stayed `catching_up` for 330 s during an upload. Key lists had the lowest traffic class, which
inserts starve on a slow uplink. With two such neighbors every reconciliation is inconclusive, and the retries backed off
to 5 min. `SyncTest` reproduces this with 8 slow nodes among 24, and passes with the lists in the fetch class. An unsynced
node also retries within about 30 s. The real case was not repeated.

Two later real nodes stayed `catching_up` for 147 s and over 10 min. One had only 22 ring links among 48 nodes, so it could not
link to many of its neighbors. A node syncs only while its ring is settled, which meant that no dial was open. A failed contact
is dialed again after 20 s, for 5 s. We first blocked 16, and then 25, nodes of a running network from a joining one. That did
not reproduce it: all dials fail together, and leave a quiet interval. When 20 blocked nodes join 1.3 s apart, some dial is
always open, and 7 of 10 seeds were unsynced after 10 min. Now only the first dial to a node counts, and all 10 are synced. We
did not repeat the real case, and do not know why its dials failed. A node behind a symmetric NAT that finds no tester assumes
that it is reachable, and would have about 22 ring links there.

## Absent keys after a mass failure

A coordinator needed answers from two thirds of the probed nodes, and counted every suspected or recently lost neighbor as
probed and silent. A confirmation over one color probes 6 nodes, so 4 losses among 32 neighbors blocked it for 30 s. The rule
exists because, in a partition, the links to probed nodes time out first. Those are in the probed colors, so only their losses
count now, against a majority. Losses and suspicions in all colors block a denial from 40% on. The two thirds of the probed
nodes remain. A unanimous denial by the replica set no longer waits for the slowest of the other nodes.

Share of absent keys answered not-found, after 9 of 48 simulated nodes crash; 10 seeds, 250 fetches in each cell:

| Seconds after the crash | 0-5 | 5-10 | 10-15 | 15-30 | 30-35 | 35-40 |
|---|---|---|---|---|---|---|
| Before | 42% | 16% | 2% | 1-2% | 7% | 86% |
| After | 86% | 90% | 97% | 100% | 100% | 100% |

On `mixed` with 200 nodes and no fault, the two changes together raised the share from 82% to 90% (3 seeds, 600 fetches).

## A full store

Each `Compare` scanned most of the index, and concurrent scans interleave, so they all finish last. 32 summaries of 50 GB
took 15.6 to 15.9 s against a timeout of 10 s. `SummaryCache` keeps the summaries of blocks of 512 keys. That took the 32
to 1.7 to 1.9 s, and a later summary from 420-475 to 20-26 ms. The other figures are in [the measurements of 0.1.0](measurements-0.1.0.md#a-full-store).

Open:

- Three of 19 restarts at 50 GB needed 10 to 24 s until the API answered, and three at 5 GB 11 to 25 s, all on an
  oversubscribed machine. The others needed 2.4 to 4.9 s. The cause was not examined.
- With an upload limit of 50 MB/s, the first fetch from a restarted node's store came after 10 to 32 s at 50 GB (8 runs) and
  7 to 9 s at 5 GB (7 runs), although both were on the ring after 3 to 6 s. The node was then exchanging key lists with a
  whole core. The largest process peaked at 160 to 162 MiB, and at 174 MiB when the machine was overloaded.
- When 16 nodes with full stores that each lacked 0.05% of the keys restarted together, they pulled keys that had 15
  copies. The likely cause is a plan from an incomplete view, which outlives the grace period when a pass takes a minute.
  Sparse slots cannot be pulled, so that setup never settled. A single restart pulled nothing.
- A part that differs by one key is listed in full, so the bytes of a pass grow with the store.

## A corrupt disk

Eight minutes after every slot of one node was corrupted, 86 of 160 chunks had 11 intact copies, because a slot counted until
the 30-day scrub reached it. Any fault now starts a paced full pass. The store does not say which faults are corruption, so
an overflowing queue costs a pass too, and the doubling pause bounds that cost. A node also samples 32 chunks after its
first reconciliation, and at least as many at each maintenance, where a small store got 2. An idle node still needs up to
30 minutes to notice; we did not add a timer for that.

A failed listing looks like the end of an arc, so an index rebuild would have ended a pass at once. It could also end a
hand-back sweep as if it had succeeded. `KeySweep` now retries.

One run on 20 real nodes in 2 processes, on 4 busy cores, with 1,000 chunks: one node was restarted with all 755 slots
corrupt. It had dropped all of them 33 s after the restart command, and every chunk had 12 intact copies after 95 s. That
includes the grace period of 60 s. All 400 fetches at other nodes succeeded. We did not measure fetch latency during the
pass of a large store.

## Key lists

The simulator samples the archive, so it does not show the cost of reconciling full stores. We measured that separately,
with 48 nodes of 130,000 keys each. "Aged" means that a ninth of the nodes hold nothing, and the others lack 0.05% of their
keys.

| Stores | Bytes per reconciliation |
|---|---|
| Equal | 0.21 MB |
| Aged, listing every arc that differs | 4.8 MB |
| Aged, reusing the keys listed in the previous pass | 1.8 MB |

At 6 to 13 passes an hour that is 3 to 7 kB/s per node on top of the figures above. Listing 8-byte prefixes would cut it
fourfold, but a publisher could then craft a key that shadows another, for about 2^35 hashes.

## Reconciling after an arrival

An arrival can displace a holder from a key's neighborhood, and the node that must then pull may have another color. Only arrivals
of a node's own color made it reconcile, so such a key could stay short until the maintenance pass, up to 20 min later.
`RetiredStampTest` found keys with too few copies in their neighborhood 10 min after 16 nodes grew to 160. Now any arrival
schedules a pass within about 90 s, as any departure does.

`zircon simulate steady --nodes 500 --duration 4h --load 1 --seed 1` at 6199875, one run each, with the counters of the nodes that
run at the end. The lists are of sampled keys, so only their ratio applies to real stores.

| Arrivals that count | Reconciliations | Key lists | Repair per node |
|---|---|---|---|
| Of the node's color | 20,223 | 1.54 GB | 34.2 kB/s |
| **All** | 22,327 | 1.71 GB | 34.4 kB/s |

## Evidence

- Listed keys are in memory only, at most 131,072 of them. A table on disk would persist a liar's inventions, and a node
  has to reconcile after a restart anyway.
- The evidence covers an arc, which only shrinks between reconciliations. With one `synced` flag, a node whose range had
  just widened would deny keys that it never listed.
- The size test lags a partition by seconds, so a node also abstains for 15 s after it loses 40% of its neighbors. The
  first version counted a replaced link as a loss, and a new network needed 21 s to become ready.
