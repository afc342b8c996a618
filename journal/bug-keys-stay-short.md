# Some keys stay one copy short (open)

**Found by** the simulations of [lying neighbors](../docs/storage.md#one-lying-neighbor) and of [unequal quotas](unequal-quotas.md).

| Symptom | Cause | Possible fix, not attempted |
|---|---|---|
| An acknowledged insert has 11 copies | `Stored` is a claim without a proof. | Read the copy back. A replica could still delete it afterwards. |
| Keys stay at 11 copies beside a node that advertises space and never pulls | All neighbors select that node, and none has a timeout for it. | Exclude a selected node that has not pulled for two reconciliations. |
| Under churn, 37 of 40,000 keys were short for over two hours | Unknown | |
| A node that restarts often scrubs only part of its store in 30 days | The cursor starts at a random key. | Save the cursor. |

**Tests.** `LyingNeighborTest.acknowledgedInsertHasKCopiesAlthoughAReplicaLies` and `keysAreRepairedAlthoughTheSelectedNodeNeverPulls` are
expected to fail. So is `ScrubRestartTest`, in which as many reads as the store has chunks missed 200 of 433. The third row has no
test, since it took hours of simulated churn among 1,000 nodes or more.

An earlier form of the first test passed, because its liar did not repeat its claim
when the client counted the copies, so those inserts were never acknowledged.

That is a further open bug: such a liar blocked 25 of 30 inserts among 20 simulated nodes, since each round selects it again. A repeated
insert would have to ask for an extra copy, which the protocol cannot express.
`insertSucceedsAlthoughAReplicaClaimsACopyAndThenDeniesIt` is expected to fail.
