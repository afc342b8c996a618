# A volunteer without a tester assumes that it is reachable

- **Found by** the [analysis of repair](repair.md).
- **Symptom.** Behind a symmetric NAT, it reports `direct` and takes a ring position.
- **Cause.** Only a node that it has not contacted can test it, and the first nodes of a network must join without one.
- **Fix.** None.
- **Tests.** `UnreachableVolunteerTest.volunteerWithoutATesterDoesNotClaimToBeReachable` is expected to fail.
