# A veto outlasted a partition, although all nodes were online

**Found by** schedule 490 of `RandomFaultTest`.

**Symptom.** A network grew to 140 nodes, was partitioned, and restarted twice. After the heal, absent keys in an eighth of the ring
got retry-later for good. No answer was wrong.

**Cause.** On a sparse side, three nodes listed keys of distant holders, and [saved those holders](bug-listed-keys-forgotten.md).
They dropped such a group only with current custody, which a cut-off side cannot get. The heal took the holders out of view, so
the groups vetoed custody of their whole arc.

**Fix.** A group also ends where a conclusive reconciliation has compared all its holders, two of them with their former stores.
The node then lists the keys again, and passes them on by location, like one that never restarted.

**Cost.** None that is known.

**Tests.** `RandomFaultTest.restartsDuringAPartitionLeaveNoVetoAfterTheHeal`, and two in `ForgottenKeysTest`.

## What remains

By reading, the veto stays if two such nodes never compare those holders between the restart and the heal. In schedule 490 only one of
the three did, which was enough. The veto cannot simply end, because the keys may exist and the nodes no longer know them.
Ending it safely needs a query to holders outside the view. A stated node count ends it.

No test shows this. Six directed schedules of 112 nodes passed even without the fix, and schedule 490 passes with the heal
moved into the outage.
