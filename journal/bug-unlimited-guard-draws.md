# A provider that blocks guards gets unlimited draws

**Found by** the design review of the guard sample.

**Symptom.** A node whose guards are blocked one after another keeps drawing new ones, until it has the provider's own.

**Cause.** A full sample replaces absent entries while fewer than 4 answer, and a blocked guard looks absent.

**Open.** No fix was built. A limit would lock out a reader whose guards have really left, and without a wall clock it could
count only uptime, of which a short command has seconds. `GuardSetTest.blockingEachGuardForcesNoMoreDrawsThanTheSampleHolds`
is expected to fail.
