# Many last copies with a retired stamp key keep a neighbor from syncing (open)

**Found by** an independent review of repair, and reproduced in the simulator only.

**How it shows.** One of 16 nodes alone holds 14,000 chunks with a retired stamp and no proof. A restarted neighbor is not synced 10 minutes later. With 1,000 it is.

**Cause.** A reconciliation lists at most 8,192 keys of a sole holder, and is inconclusive beyond that. Pulls normally lower the number, but
[these copies are refused](bug-retired-stamp-evidence.md#what-remains-and-why).

**Not built.** Ignoring that holder would deny saved chunks. The node would have to abstain on only the arc that it did not list, and take no custody of it.

**Test.** `RetiredStampTest.nodeSyncsBesideAHolderOfManyLastCopiesWithoutProofs` is expected to fail.
