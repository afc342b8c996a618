# Replica count and placement

## Problem

A chunk must survive 15% churn an hour plus the loss of a fifth of 40,000 nodes at once. A reader cannot use copies on
nodes of its own color, so the copies must also be spread over the colors. Each copy costs disk space and repair traffic.

## The replica count

These figures come from a model with instant repair and unbounded disks, so the traffic is a floor. "Eager" keeps a
copy on every member of the replica set. "Lazy" copies only when fewer than k of the 2k closest nodes hold the key. "Risk"
is the expected number of key ranges lost if a fifth of 40,000 nodes fails at once.

| Policy | `permanent` kB/s per node | Risk | `returning` kB/s per node | Risk |
|---|---|---|---|---|
| Eager, 3 closest of each color | 252 | 2e-5 | 45 | 5e-7 |
| Eager, 12 closest | 217 | 5e-5 | 30 | 1e-5 |
| Lazy, k = 12 | 178 | 3e-4 | 23 | 5e-5 |
| Lazy, k = 12, triggered below 10 | 165 | 3e-3 | 22 | 6e-4 |
| Lazy, k = 10 | 153 | 7e-3 | 20 | 1e-3 |
| Lazy, k = 8 | 125 | 0.15 | 17 | 0.04 |
| Lazy, k = 5 | 81 | 16 | 12 | 5 |

With k = 8 one such failure in seven loses data, so k = 12. The 12 closest nodes regardless of color were rejected: after
the failure, 2.7 key ranges were unreadable for some color. Preferring nodes with 2 h of uptime saved nothing.

## Lazy repair with colors

Eager placement by color misses both traffic goals (35 and 230 kB/s), and plain lazy repair ignores colors. We ran
variants in the same model, with 1,000 nodes and 500 keys, under `returning` churn. Copies count among the 6 closest nodes
of each color. "Ring view" limits each decision to the 32 neighbors of the node that would pull. "Unreadable" is the
expected number of ranges that one reader color cannot reach right after the failure, until repair copies them.

| Rule | View | kB/s | Risk | Unreadable |
|---|---|---|---|---|
| Eager, 3 closest of each color | global | 46 | 3e-7 | |
| 3 in each color | ring | 37 | 7e-6 | 0.008 |
| 2 in each color, 12 in all | global | 29 | 6e-5 | |
| **2 in each color, 12 in all** | ring | 33 | 4e-5 | 0.045 |
| The same, assuming 2 copies in each color that is out of view | ring | 33 | 4e-5 | 0.046 |
| 1 in each color, 12 in all | ring | 32 | 4e-5 | 0.058 |
| The same, counting among the 7 closest | ring | 31 | 1e-4 | 0.115 |
| 12 in all, no colors | global | 24 | 6e-5 | |

The first implementation kept 3 in each color, which needs no agreement between colors but cannot meet the goal. We chose
2 in each color and 12 in all. The lower rows save little more and cost readability. Inserts still write 3 to each color.

We had expected the ring view to cost nothing. But a node at the edge of a replica set often cannot see all its members
in other colors, counts too few copies, and pulls a needless one: about 40% of the pulls in the simulator arrive when 12
copies exist. A node leaves a copy to another only in a color whose replica set it sees in full. Otherwise two nodes could
each wait for the other, and a key would stay at 11. Rules with fewer such pulls also have less margin: see
[repair](repair.md#the-needless-copies-are-the-margin).

Nodes now see a key's whole neighborhood, so the "global" rows apply: see [unequal quotas](unequal-quotas.md).

## Not solved

A node that claims a copy is believed, so one liar leaves 11 honest copies. A proof of possession would not remove that,
since the liar could keep the chunk and withhold it.
