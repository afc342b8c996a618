# Copying all data directories of a full network stops some names (open)

**Found by** an independent test of [the fix for restored directories](bug-damaged-store-keeps-custody.md), which causes it.

**Symptom.** 16 full nodes were stopped, copied and started. Two of 8 names and 7 to 9 of 32 absent keys then got 503.

**Cause.** By reading, copied stores need 11 votes, and fewer nodes than that cover some keys of a full network.

**Why it stays.** Seven votes of copied stores denied saved chunks, which is worse. A threshold that follows the size of each replica set was not tried.

**Test.** `StoreEvidenceTest.networkWithFullNodesWorksAfterAllItsStoresAreCopied`, expected to fail.
