# An insert was told too early that the network is full

**Found by** running `CapacityTest.networkIsNotCalledFullWhileEvictionsWaitForRepair` with other seeds. dd1113b failed 4 of 30.

**Symptom.** After a fifth was lost from a half-full network with one small color, some inserts got 507, which tells a client not to retry.

**Cause.** An eviction pass samples the store. A node answered `NetworkFull` after one pass that found nothing, even while the
nodes around it were still narrowing and evicting.

**Fix.** It answers retry-later for a minute after its own last narrowing or eviction. One of the 30 seeds still gets 507. There two nodes are
the only ones of their color in half of the ring, and are full. Another seed has an insert refused three times.

**Cost.** A full network gives its 507 up to a minute later.

**Test.** That test, which failed with its own seed once the denial rules had changed the timing.
