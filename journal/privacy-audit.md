# Privacy audit

## Problem

The design argues that no single node learns who reads what. The audit attacks the implementation instead, and repeats
each attack with the protection removed, so that a result of zero cannot come from a broken experiment. Current figures
are in [the threat model](../docs/threat-model.md).

## What it found

Simulator figures are for 1,000 nodes, `reference` and seed 1.

| Weakness | Before | Change | After |
|---|---|---|---|
| The cache's jitter of 10% revealed hits: a miss is the exact center of its repetitions, and matches a request that bypasses the cache. | 94.8% for one key, 99.5% for a guard | Replay the recorded latency exactly. | 50.7% and 58.2% |
| An owner closed a replaced tunnel one round trip after its successor's handshake, usually through the same guard. | 100% | Close it at a random time within 3 minutes. | 57.4% with 2 minutes, 51.9% with 5 |
| The first probe came 2 to 6 s after the handshake, and only an owner's arrives at the lower edge. | 63.0% | A mean of 10 s. | 55.1%; 58.2% with 7 s |
| Cached SQLite statements kept their last key. | 12 of 15 live heaps | Clear the parameters. | 0 of 15 |
| One neighbor that lists invented contacts: each failed dial caused a query, and each answer more dials. | The simulation did not finish. | A budget of 16 failed dials per neighbor, and one more every 5 s. | All requests complete. |
| A seed that claims a huge size peak: a joiner advertised the claim of its only peer, and a young network adopted it. | 48 nodes were not ready in 2 minutes. | A single peer's claim is neither advertised nor saved. | Ready |

The jitter was meant as a protection, and was the largest leak.

## Wrong guesses

- The first guard experiment sent 32 keys to the guard's closest peers. It scored 51.6% against the cache with jitter,
  and would have passed, but its control scored 47.2%: those peers had not carried the keys. Told which peers had, the
  guard scored 99.5% against the same cache.
- With the request id among the fields, the guess of the owner was 85% precise. The id counts the requests that the
  guard itself has received on that link, so a random first id would hide nothing. It is now scored as volume.
- A search of heaps for the file's keys says nothing on 16 nodes, which store or list nearly all keys. The reader
  therefore also requests absent keys.
- The first dial budget ignored answers from nodes that were no longer neighbors. `RingTest` then failed to merge the
  rings after a partition.

## Left open

- A guard's accuracy on a document is 65.8% at 200 nodes, 58.2% at 1,000, 52.9% at 2,000 and 51.6% at 4,000. The likely
  cause is that a download's requests queue behind each other in a small network, and the cache replays that delay.
  Caching only a random share of the chunks would dilute it, at the cost of more load on holders in a crowd. Untried.
- On `mixed`, the status fields identify nodes that relay few stems, with 99.7% precision. Drawing guards uniformly
  brought it to 59.6%: see [tunnels and colors](tunnels-and-colors.md).
- Timing tells a guard that its neighbor reads. Delaying the rebuild of a closed tunnel would slow the recovery from a
  mass failure and gain nothing, because the time between a chunk and the next request shows the same.
- Probing by eviction has no experiment. A hit and a miss take equally long, so an eviction should show nothing.

## The latency of each protection

`zircon simulate steady --nodes 2000 --duration 4m --warm-up 1m`, and `flash-crowd` for the masking, with seeds 1 to 3.
Each row removes one protection by a temporary patch. Times are ranges over the seeds, in ms.

| Removed | Chunk p50 | Chunk p99 | Document p50 | Absent key p50 | Insert p50 |
|---|---|---|---|---|---|
| Nothing | 459 | 719-740 | 1,972-1,981 | 1,358-1,417 | 1,521-1,585 |
| Stem beyond the guard | 412-425 | 660-665 | 1,818-1,833 | 1,248-1,327 | 1,445-1,495 |
| Middle | 348 | 605-629 | 1,705-1,742 | 1,186-1,207 | 1,310-1,420 |
| Colors | 459 | 695-725 | 1,929-1,971 | 1,368-1,398 | 1,535-1,640 |
| Two-path confirmation | 459 | 722-750 | 1,967-1,991 | 624-655 | 842-921 |

The crowd's document takes 2,180-2,242 ms at p50 with the cache's masking, and 2,122-2,171 ms without.

The patches: a stem that never continues past the guard; a last stem node that extends straight to the exit; an exit
that allows all colors; a client that accepts the first not-found and the first count of k; a cache without delay. A run
has about 4,800 chunks, 165 documents, 120 absent keys and 22 inserts, so the documents' p99 is noise.
