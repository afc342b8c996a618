# Tunnels and colors

## Problem

No single node may know both who asked and who served. Freenet's own answer is a randomized hop limit on a greedy path.
A static Monte Carlo model of the `reference` profile (converged topology, no queueing or hedging), made before any
code, shows that this is not enough. "Linked" is the share of fetches in which one node is next to both ends.

| Design | Nodes | Hops | p50 ms | p99 ms | Linked |
|---|---|---|---|---|---|
| Plain greedy routing | 48 | 1.0 | 113 | 353 | 100% |
| Tunnel, then greedy | 48 | 5.0 | 655 | 1,542 | 6.5% |
| Tunnel and colors | 48 | 5.0 | 655 | 1,541 | 0 |
| Plain greedy routing | 40,000 | 3.4 | 459 | 976 | 13.3% |
| Tunnel, then greedy | 40,000 | 7.4 | 998 | 1,932 | 0.008% |
| Tunnel and colors | 40,000 | 7.9 | 1,067 | 2,068 | 0 |
| The same without the middle | 40,000 | 6.9 | 927 | 1,929 | 0 |

With a tunnel alone, the greedy path sometimes returns through the guard: about one chunk in every video. Colors exclude
that by construction for half a hop. A tunnel that is only a random walk over long-lived links is one hop shorter, but a
malicious exit named the reader in 54% of model trials, and 19% of tunnels had no valid exit at 32 nodes.

## Decisions made while building it

**One round trip, no third message.** With TLS inside the tunnel the reader must answer the exit, and a guard times that
answer to learn how near she is. The first plan was to delay it artificially. With HPKE the reader's offer is a public
key and the exit's answer completes the handshake, so there is nothing to time and nothing to delay.

**Relays refuse loops too.** The first plan had only the owner abort a tunnel that returns to her. A guard could then
send each offer back to its sender and read ownership from the refusal. Now every node refuses an offer that it carries.

**Spare links.** A middle or exit that is looked up and dialed on demand costs a lookup and a handshake, twice per
tunnel, just when a mass failure has broken most tunnels. Six pre-dialed spares per node, each used once, make a build
one round trip, at the price of 12 more link ends per node.

**Guards are drawn again while a network grows.** In a cluster that starts at once, the first nodes of each color became
everybody's guards. Each guard is now redrawn with the share of new nodes when the size peak grows by half. That
still favored early nodes, so [all are redrawn](privacy-audit.md#the-owner-guessed-from-the-status-on-mixed) once growth pauses.

**Six guards instead of four.** I first kept four, because an idle simulated network met the goals with them. At 40,000
nodes under peak load the median video then took 48 s against a goal of 45: four uplinks leave no slack when two stems
merge or a guard is busy. Simulator, `reference`, no churn, nothing else changed:

| | 4 guards | 6 guards |
|---|---|---|
| 1,500 nodes, 30 videos, p50 / worst | 36.8 / 43.1 s | 29.1 / 34.6 s |
| 1,500 nodes, 750 documents, p99 | 2,235 ms | 2,172 ms |
| The same in the minute after a fifth crashes, 180 documents | 4,863 ms | 3,446 ms |
| 100 nodes, 8 videos, range | 35.4 to 52.9 s | 28.9 to 38.6 s |
| 100 nodes, 500 documents, p99 | 2,965 ms | 2,679 ms |

The cost is privacy outside the guarantee: a given node is half again as likely to be one of a reader's guards, and so to
suspect that she reads, and colluders get a guard sooner. The share of tunnels that they compromise does not change. More
than six would gain nothing, since six uplinks already fill a 100 Mbit/s downlink. The tag `baseline` has four.

**Uniform guards for volunteers.** Guards were first drawn by uplink and never behind NAT. The audit showed the price: both
facts are public, so a slow or NATed volunteer was known to relay nothing and to own every tunnel that it opened.
Simulator, `mixed`, 1,000 nodes, 400 fetches/s, a fifth crashing, two or three seeds a row:

| Guards | Owner guessed from fields | Chunk p99 s | In the crash minute | Document p50 s | Video at 10 Mbit/s, s |
|---|---|---|---|---|---|
| Drawn by uplink | 100% | 2.58, 2.74 | 3.31, 3.56 | 6.2 | 295 |
| Uniform | not run | 3.43, 3.96 | 4.06, 4.25 | 7.3, 7.6 | 322 |
| Uniform, used by uplink | 59.6% | 2.29 to 2.47 | 3.33 to 3.76 | 6.5 to 7.1 | 285, 297 |

The last row gives a tunnel through a slow guard a small first window and a penalty in the choice of tunnels. That changes
only volume, which a guard sees anyway. It costs documents about a tenth on `mixed` and nothing on `reference`. A NATed
guard needs a routed hole punch, which shows some nodes that the two are linking, though not why.

## Left open

- A middle can answer the handshake itself and so act as an exit that knows the last stem node. That node is the guard
  in half of the tunnels. It still does not learn the guard's clients. [A second signature](reader-confinement.md#the-middle-signs-for-the-exit) has since closed it.
- A guard that breaks a tunnel and sees its neighbor build a new one at once may infer that the neighbor owned it. [The audit](privacy-audit.md)
  measures this guess as 100% precise.
