# Confining a reader to one color

## Problem

The color rule keeps keys away from a reader's guards. The trace check counted only guards as having her address, and
reported 0 linked fetches. But she also dialed three seeds and up to four remembered peers of any color, and kept those
links for 30 s, which covers a whole `get --invite`.

I changed the check first (`AddressHandlers`): for a node without a ring position, every node that gets a datagram from
it or a message naming it counts. `zircon audit readers --trials 1000` on the unchanged protocol, `reference` / `mixed`,
share of about 4,600 fetches a cell. Each document has one key at each of the four seeds, or a large network would show nothing.

| Nodes | New readers | Returning readers | Unreachable volunteers |
|---|---|---|---|
| 16 | 34% / 70% | 70% / 91% | 38% / 64% |
| 200 | 7.1% / 9.6% | 12% / 18% | 4.7% / 9.7% |
| 1,000 | 0.8% | 3.1% | 0.9% |

Saved state made it worse, because of the remembered peers. An ordinary `simulate steady --nodes 1000 --profile mixed`
had 1,314 linked fetches of 119,208. All of these are now 0.

## How an offline authority knows a seed's color

| Option | Verdict |
|---|---|
| The n-th invite belongs to the n-th seed | The manual says "in any order". A wrong color is worse than none, since the reader trusts it. |
| A command that registers a seed's invite | Safe, but no network would have colors by default. |
| `network init` mints the seeds' invites, and later invites list color and node id | Chosen. If another id answers at her first seed, the reader ignores the other listed colors. An existing network copies its seeds' invites into the same directory. |

A silent seed of a listed color has her address, so she may never leave that color. With one seed per color, the loss of a
fifth would lock out 20% of new readers, and with four 0.16%. So seeds share a color in groups of at least four. All
readers of a network with few seeds then have one color. That color carries their stems, about 2 of 8 hops, and none of
the other hops, so I expect no imbalance (not measured).

I considered letting her fall back to a second color and route through the remaining two. She could then never confirm a
not-found, and the color set would mark her at every exit.

**Dead seeds cost more than before.** Seeds of unknown color are dialed one at a time, 5 s each. A shorter wait would turn
slow seeds into silent ones: on `mixed`, 4 of 200 live seeds took over 4 s. The test that 30 new readers fetch within 10 s
with three of four seeds down therefore cannot pass with an invite without colors. It keeps its limit for an invite with
colors, where the other seeds are dialed after 2.5 s.

## Signed addresses

A proof has 284 bytes. In every contact it would grow a lookup answer from 1 to 10 kB, and lookups for spare links are
frequent. Only guards need proofs, so they have a lookup of their own, for one color (2.8 kB). Neighbors get each proof
once. With 1,000 nodes under churn both together cost 13 bytes per node and second.

A node learns its address from its peers, so a lying seed could have had its own address signed by a joiner. Two peers
must therefore agree, and a peer votes only if it is linked at the address that it states itself, which excludes links
that a third member forwards. Still open: a member that is the only seed of three joiners at once, and forwards all their
links, can make them confirm each other.

## The middle signs for the exit

A signature that the middle appends to the answer would show its identity to the whole stem, and sealing it would need a
second key encapsulation of 1.1 kB. The middle instead signs the offer and the exit's id on the way out, and the exit
returns that inside its sealed answer: 284 bytes and no round trip. A middle cannot get an honest node to endorse it as
the exit either, because no middle selects an exit of its predecessor's color.

## Dial-backs

The first fix that came to mind was to have the subject sign the request. But the answer is not needed at all: the subject
sees the link arrive. The tester now answers before it dials, and a reader accepts no link.

That broke restarts at first. A tester that still had the crashed process's link did not dial, which the old answer had
hidden, and three such tests took a reachable node off the ring. The tester now probes such a link, and dials after 2 s of silence.

The request names the volunteer, and used to cross four or more nodes of any color. It now goes to a tester of the
volunteer's color through one of the tester's ring neighbors of that color, at the price of one dial. An unreachable
volunteer cannot fetch until a second round has confirmed the result. That round skips the direct dial, so the wait is
three dial timeouts instead of four.

## Cost to a reader

300 simulated nodes, 200 readers, seconds from the start of the protocol, p50 / p95:

| | First tunnel, before | After | First chunk, before | After |
|---|---|---|---|---|
| `reference`, first use | 0.74 / 0.96 | 0.90 / 1.18 | 1.12 / 1.42 | 1.32 / 1.68 |
| `reference`, returning | 0.36 / 0.48 | 0.36 / 0.50 | 0.72 / 0.92 | 0.74 / 0.96 |
| `mixed`, first use | 1.70 / 2.50 | 2.14 / 4.18 | 2.70 / 4.66 | 3.30 / 5.82 |
| `mixed`, returning | 0.92 / 2.14 | 0.94 / 1.40 | 1.88 / 4.18 | 1.92 / 3.82 |

A first use no longer takes the fastest of three seeds and of six lookups. Every default command used to be a first use.

The traces of the slowest starts showed an older fault: the pool sent all eight builds to the first guard that linked, so
one lost packet failed all of them. It now sends two to each guard.

With three of four seeds down on `mixed`, 4 of 300 first fetches then still took over 10 s. Readers behind a symmetric NAT
waited for guards that need a hole punch, and one whose handshake with the live seed timed out waited for the dials to the
dead ones. Trying another lookup first, and that seed again at once, left none (p99 10.5 to 8.4 s).

## Figures that passed by chance

The guess from the handshake's timing is right in 57% to 59% of cases against a limit of 60%, and one run has about 1,100
trials, a standard error of 1.5 points. A longer run of one network would not help much, since the trials of one link are
correlated. The audit now repeats an experiment on new networks until every figure and control is 3.3 standard errors from
its limit, and fails if 32 runs do not suffice. At 1,000 nodes it stopped at 56.8% of 5,433 trials.

## Committing the color

The first version treated a reader's color as open until a seed answered. Five paths then gave her a second color after a seed of
known color had her address. Tests in `ConfinementTest` failed for the first four; the fifth was found by reading.

| Path | Change |
|---|---|
| `--seed` after a silent listed seed | The color is committed when she selects the seed. |
| `--seed` that names a listed seed lost that seed's color | An added address takes the listed identity. |
| A bulletin that removes the silent seed | The seed is no longer dialed, but its color stays. |
| A listed seed forwards her dial to an honest node of another color, and she takes that color. One member suffices. | She changes color only if the node has signed the dialed address, and only on her first dial ever. |
| The save was asynchronous, so a crash or a full disk lost the choice | `StateStore.save` has a callback, and the dial waits for it. |

For `--seed` after the commitment there were four options. None has a measurable cost in a normal join, so I chose by reasoning.

| Option | Verdict |
|---|---|
| Never dial it | Safe, but users try `--seed` only after a failure, so it would never work for a reader. |
| Dial it, close a link of another color, and continue | That node has her address and may later see her keys. |
| Let the user state the color | A typing error would be trusted. |
| Dial it last, and stop for good if it answers with another color | Chosen. Up to 7 seeds share a color, so the usual move of a seed works. |

At a listed address, stopping needs the signed address too. Otherwise a malicious seed could forward a dial, make her delete her
state, and see her keys in her next color. An added seed needs none: an honest one may be dialed at a LAN address that it has not signed.

A listed color can be wrong only if the operator runs another invite at the seed's address. Refusing to run such a node would close
that, but the 0.1.0 manual starts seeds with arbitrary invites, and a node behind a host name or NAT cannot tell that it is a seed.

The sole seed that forwards three joiners remains. A vote by two different seeds would stop it, but no node could sign while
all seeds but one are down. Proofs that expire need a wall clock. A joiner that reaches the network through one member only has no observation that
separates that member from its own NAT.
