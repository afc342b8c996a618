# Evidence for an acknowledgement and for a replica count

## An insert in two colors

At 9f453a2 the client confirmed an insert by a total of 12. A coordinator that stored 6 copies in its own color and 6 in
one other passed that check. A reader of the second color then had only the liar's color to read from, and the two honest
colors denied the key.

| Rule | Result |
|---|---|
| Exactly k/4 copies in each color | Refuses inserts in a network of 16 nodes after two nodes of one color crash. |
| Three single-color denials before a not-found | Fixes the denial only. The chunk still has 6 usable copies, and each absent key costs one more request and an exit of every color. |
| Each color has a copy, and at most k/4 + 1 of a color count (chosen) | Any reader has 8 of 12 copies, and 4 without the liar's color. 16 nodes accept inserts after any 3 crash. |

The first two were rejected on paper. The coordinator, the poll and the client use one predicate,
`ReplicaCount.isSufficient`. Otherwise a poll that stops at the first 12 answers could report an uneven subset of an even set.

## `check`

At 9f453a2 it printed one exit's count of index lookups. That was wrong in three ways: corrupt copies counted, a count of 0
needed no evidence of absence, and one exit could report anything.

- A poll now sends `Verify`, which reads and hashes the copy. Evictions use the same poll, so a node can no longer delete a
  good copy on the word of 12 corrupt ones. The cost is one disk read for each polled holder.
- Two paths of disjoint colors count the same nodes, and the lower count stands. Summing two polls of different colors
  would halve the disk reads, but lets a liar inflate the result.
- One lying replica produces a count of 1 on both paths, and a neighborhood of new nodes a count of 0. Both are settled by a
  confirmed fetch, so `lost` has exactly the evidence of a not-found.

`ReplicaEvidenceTest` has these cases.
