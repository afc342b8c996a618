# Names

## Problem

An archive that changes every hour needs one link. Its resolve must keep the invariants of a fetch, give an acknowledged
edition despite one liar, take 1.5 s at p95 with 10,000 editions, and not overload one neighborhood although every reader
asks for the same name. A reader has no stored state and no trusted clock, so she cannot guess the edition number.

## Options

Only the last was built. The figures of the others are computed.

| | Rounds for 10,000 editions | Requests | Storage and repair |
|---|---|---|---|
| A signed chunk for each edition at a random location, found by binary search | About 27 | About 50 | Unchanged |
| The same, with 100 probes a round | 2 if the upper bound is known, and 1 to confirm | Over 200 | Unchanged |
| One versioned record | 1 | 3 | Every step compares versions: the store, replica counts, summaries, pulls, eviction and the evidence for a denial |
| All editions at one location | 1 | 3 | Unchanged, but 328 MB on 12 nodes, growing without bound |
| **Immutable chunks in series of 256 adjacent locations, with an index** | 2 | 7 | Unchanged; 8 MiB per holder of a series |

The versioned record is the fastest, but it needs a second proof of `durable` and `no-false-not-found`. In a series,
"edition n is the newest" is the same statement as "nothing is saved at the next location", for which the evidence already
exists. `SeriesCoordinator` runs the ordinary `FetchCoordinator` with another probe. The price is two chunks for each
edition, for good: 6.9 GB a year with all replicas, for hourly editions.

## Latency

`journal/models/NameResolves.java`, simulated on `reference`, without a known edition and without other load. Each row
adds one change. The first two columns are for 20 resolves a second.

| | 100 nodes: p50, p95 | 1,000 nodes: p50, p95 | 100 nodes at 300 a second: refused |
|---|---|---|---|
| Two confirmed rounds | 1.44, 1.66 s | 1.48, 1.76 s | 85% |
| The index is a hint, which the first holder answers | 1.07, 1.31 s | 1.18, 1.44 s | 76% |
| A tunnel frame of 464 bytes for a signed chunk | 0.99, 1.20 s | 1.07, 1.30 s (a later commit) | none |

A confirmed round costs more than a fetch: it cannot use the fastest tunnel, ends at the closest node, and waits for the
slowest neighbor. The index needs none of that, because a false hint only costs two rounds.

The collapse under load was first blamed on the router's backlog test. Exempting small answers removed the router's
refusals and left the collapse. A count of bytes by message type showed the cause: the tunnel padded each answer of 400 bytes
to 32 KiB. The third frame size tells a guard that some name is being resolved. It already sees when a read starts.

## A popular name

The requirement allowed answers that are 60 s old, which suggests path caches. But lifetimes add up along a path unless the
answer carries its age, and an age tells the exit that a cache answered. Publishers would also need a flag to bypass them.
Batching bounds the load without either: a hop keeps 3 fetches open, and later requests share the next one. At 1,000
resolves a second on 1,000 nodes, ten times the rate of a flash crowd, the busiest node answered 496 small requests and ran 45
polls a second. None was refused, and p95 was 1.80 s.

## Publishers

The first design ordered rivals at one number by their hash. That loses acknowledged editions without any concurrency: a
failed attempt leaves a copy in a color that the next publisher does not hear, and repair later spreads it. A timestamp as
the rank would depend on clocks. So an attempt first saves a claim, and ranks above all saved claims. Reading the editions
after the claim, and the claims after the edition, makes that a compare-and-set. `NamePublisherTest` runs random
interleavings.

Retrying at once after an overlap was safe, and a livelock. The history checker, with a publication of each name every 10 s
on average, got 34 of 129 acknowledged, because both parties of an overlap started again in step. A publisher now backs off
for a random time, and also when it sees a new claim before making its own. The same run then acknowledged 107 of 126.
Five gave up on contention, and the others met a fault. That run also had a better rule for denials after a crash, so the
figure is not the back-off's alone. Removing any one of the three checks against overlaps makes the interleaving test fail.

    bin/zircon cluster up --dir DIR --nodes 30 --profile reference
    bin/zircon history run --dir DIR --scenario kill-fifth,pause-fifth,partition-fifth,wipe-fifth,restart-all \
        --step 25s --partition 60s --fetch-rate 20 --insert-rate 4

Every promise held in both runs.

## Availability

A name inherits the availability of not-found. While lost neighbors of unpolled colors counted against a denial, 495 of
1,200 simulated resolves were refused in the minute after a fifth crashed, and 42 of 50 on real nodes. Since that rule
changed, none of 1,200 and none of 56.

A coordinator that always refuses blocked 14 of 96 resolves in `NameTest`. That is about the share of readers whose 8 exits
lack one of the three colors, so they have no third path. A tunnel pool that aims for all three should remove it.
