# After an outage and the loss of a fifth, some arcs deny nothing

**Found by** an independent test of the core. It is open, and no fix has been tried.

**Symptom.** All 44 nodes of a network were killed, and a fifth did not return. Inserts, saved keys and names worked, but 7 of 320
absent keys got retry-later, for as long as the test asked (60 s). In the simulator, 2 of 12 seeds refused 8 and 3 of 200 absent
keys, and the others none. The figures were the same before and after nodes began to [save their holders](bug-listed-keys-forgotten.md).

**Cause.** By reading: after an outage [7 of an arc's 12 custodians must vote](denial-evidence.md#custody), and the loss of a fifth
takes 6 or more in about 2% of the ring. A name in such an arc cannot be resolved either. A bulletin with the node count ends that.

**Test.** `DenialEvidenceTest.everyArcDeniesAbsentKeysAfterAnOutageFromWhichAFifthNeverReturns`, expected to fail.
