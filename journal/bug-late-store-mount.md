# Chunk stores that are mounted late leave absent keys at retry-later (open)

**Found by** an independent test of the operator's tools.

**How it shows.** After an outage of 17 nodes, 9 started seconds before their intact `chunks/` was mounted. Two minutes later, a name and 11
of 32 absent keys still got 503. Saved chunks were served.

**Cause.** By reading, a node takes the empty mount point for a lost store, and discards its custody for good. The state is then that of
[a lost store](bug-lost-store-keeps-custody.md).

**Not built.** Refusing to start on an empty `chunks/` would make each replaced disk need an operator. The node could instead keep the
custody with the store's id, and resume it if that store returns.

**Test.** `LostChunkStoreTest.custodyReturnsWithAStoreThatIsMountedLate`, expected to fail.
