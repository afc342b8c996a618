# Copies with a retired stamp key were not always repaired

**Found by** the review of [the bulletin's design](bulletin.md#retired-stamp-keys), which left three gaps.

## Two distant holders: fixed

**Cause.** A holder sent nothing unless a neighbor gave it a second proof, or the key's neighborhood had a copy. Two holders without a
link between them thus both kept silent.

**Fix.** A holder always hands off with its own proof. The coordinator keeps one proof in each of 4,096 slots, and joins it to that of a
second member. The evidence is still two near members.

**Cost.** The only holder of such a chunk sends it in vain at each sweep, at most every 20 minutes once its backoff has grown.

**Test.** `RetiredStampTest.twoDistantHoldersWithoutALinkCombineTheirProofs`.

## A last copy, and two members with the key: open

Take two histories. In one, a chunk was saved before the retirement, and every other node that knew of it is gone or has lost that
knowledge. In the other, the one holder made the chunk afterwards with the leaked key. Signatures are deterministic and carry no time, and
stores of 0.1.0 and 0.2.0 hold only the chunk and its stamp. So all nodes have the same bytes in both, and any rule that repairs the first
lets one member fill the network's disks. The same argument for two holders shows that a rule which repairs from n copies admits what n
members make up. Only n is free: 2 is the lowest that stops one member, and each higher value abandons more saved chunks.

Two changes were built and simulated. Each fixed one gap and opened a worse one:

| Change | Passes | Then fails |
|---|---|---|
| A pull accepts a retired stamp from a sole holder. | `lastCopyIsRepairedWithoutAnyWitness` | `oneMemberGetsNothingNewStoredByInsertPullOrHandoff` |
| A node that would deny the key refuses a retired stamp. | `twoMembersGetNothingNewStored` | `twoDistantHoldersWithoutALinkCombineTheirProofs` |

A small budget of sole copies would bound the disk space, but not the harm. Three chunks make an edition, so a revoked publisher with a
name's key and any invite could still replace that name's content.

For future chunks, a second member's signature could be stored with each copy. That needs a new slot format and a signature per copy, and was not built.

**Tests.** `RetiredStampTest.lastCopyIsRepairedWithoutAnyWitness` and `twoMembersGetNothingNewStored` are expected to fail.
