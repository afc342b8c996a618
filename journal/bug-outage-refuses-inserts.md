# A short outage refuses single inserts that are within the capacity (open)

**Found by** an independent test of the refusal of excess inserts, which causes it.

**Symptom.** With the publisher cut off for 5 s, 79 of 200 concurrent `PUT /v1/chunks` got 503. Before, all were saved within 9 s. Files are not affected.

**Cause.** `InsertBacklog` extrapolates the rate of the first 4 s, and cannot tell a stall from a slow line.

**Why it stays.** The refusal loses nothing and can be retried, while unlimited inserts slowed all other transfers. No fix was tried.

**Test.** `SlowDownlinkTest.burstOfInsertsWithinTheCapacityOutlastsAShortOutage`, expected to fail.
