# Evidence for a denial

## Problem

A node earned the right to deny a key by counting the nodes that it saw, and by reconciling with its present neighbors.
Neither shows that it heard from anyone who could hold the key. New nodes raised the count of a cut-off side, and growth or a
cut took a key's holders out of the neighborhood. Two rounds of [tuning the size test](size-test.md) each left new cases.

A false not-found needs one of three things, and each has its own rule.

| Cause | Rule |
|---|---|
| Two sides of a partition both work | The quorum: a node works only while it reaches most of the members that it knew, by identity. |
| The holders left the neighborhood | Custody: the right to deny an arc passes from node to node, with the keys that the successor cannot see. |
| Insert and fetch use different replica sets on one side | A node that others reach keeps its rank in the replica set. |

## The quorum

A node saves a roster: its ring neighbors and routing peers, with their addresses. It keeps their links, and dials them when it
lacks the quorum. The roster changes only while the node is intact. A new peer enters at once, and becomes a voter after 30 s. A
member leaves 30 s after its link did, which is longer than a partition takes to show.

A node has level 1 if it is linked to over 60% of its roster and of its voters, and level n + 1 if over 60% of its voters have level n.
A node that fails the size test advertises level 0. Level 3 is the quorum.

- **Two sides.** Equal rosters give at most one side over 60%. A change of the roster needs the quorum before and after it, since
  additions count at once and removals only later. In a large network the rosters are different random samples, and the levels
  amplify the test: a side of a half passes level 1 rarely, and level 3 needs most voters of most voters to pass.
- **New and wiped nodes** are on no roster of a cut-off side, and a wiped node has level 0, so they add nothing.
- **An old roster** does not suffice. Those of its voters that have a newer one have level 0 without their own quorum.
- **Joins.** A node without the quorum is intact while two peers sponsor it and it passes the size test. A sponsor has the quorum, or
  is sponsored over at most three steps. One liar sponsors nobody. After 30 s the node has its own roster, which outlasts
  any detection of a partition by its sponsors.
- **A new network.** Twelve linked nodes that have never heard of a roster found one. Whoever has heard of one saves that fact and
  passes it on. A node with a bulletin knows that its network exists, and founds none unless that bulletin states a node count.
- **An upgrade, or a bulletin with a node count,** makes a node trust the size test for 30 s, and then take a roster.

## Custody

A node saves the arcs of which it has custody, and denies keys only there. Custody is *current* while the node has stayed in the
replica set, intact and without a store fault. Otherwise, as after a restart, it is *interrupted*.

At the end of a reconciliation, a node that lacks current custody of a replica arc asks its neighbors, and names the nodes that it has compared. Each
answers with its arcs, and with the keys that it knows and that fewer than two of those nodes hold. The node gains a location if two
neighbors have current custody of it, or one has and three had, or a majority of k had, itself included.

The invariant is that **a node with current custody stores or lists every saved key of the arc.**

- It receives each new insert, as before.
- It forgets a listed key only when all its holders have answered without it. So neither growth nor a cut unlists a key.
- Its successor sees the key at two holders, or inherits it from two predecessors. One liar can neither hide nor invent it.
- If all holders of an arc vanish at once, nobody can pass it on. The arc gives retry-later until they return, or a bulletin states the node count.

A displaced node keeps its arcs in its extent until a majority of k has current custody and its copies are handed off. So its
successors find it, and pull from it.

## Unreachable nodes

A ring neighbor that this node cannot dial, and that two of its neighbors list, is alive. It stays on the roster, and counts as a silent
member of the replica set. An insert needs a majority of the three closest live nodes of each color to be reachable, and a denial a majority of
those of the allowed colors. So they meet.

## Limits of the argument

- It assumes one liar at most, and not together with the loss of all but one honest predecessor.
- Interrupted custody is no proof. If all present holders of a key are cut off while seven former custodians return, those deny it.
- A network of only wiped and new nodes, with invites from before any bulletin, cannot be told from a new one.
- A node count in a bulletin is the operator's statement that absent nodes are gone, and is trusted.
