# A seed could have its address signed as that of three volunteers

**Found by** a review of the signed addresses.

**Symptom.** By reading only: the sole live seed of three joiners forwards their datagrams, they confirm each other at its
address, and it then sees their readers' addresses.

**Cause.** Peers that were themselves reached through the forwarder had a vote.

**Fix.** A peer at the IP address for which it votes counts only if the port is that of the node's own socket, as on one
machine.

**Test.** `OwnContactTest.joinersThatOneMemberForwardsDoNotConfirmItsAddress`.

**Open.** A forwarder with a second IP address looks like the joiner's own router
(`joinersThatOneMemberForwardsDoNotConfirmItsSecondAddress`, expected to fail). So does one that can keep each joiner's port,
if the three use different ports.
