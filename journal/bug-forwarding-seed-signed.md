# A seed could have its address signed as that of three volunteers

**Found by** a review of the signed addresses.

**Symptom.** By reading only: the sole live seed of three joiners forwards their datagrams, they confirm each other at its
address, and it then sees their readers' addresses.

**Cause.** Peers that were themselves reached through the forwarder had a vote.

**Fix.** A peer at the IP address for which it votes counts only if the port is that of the node's own socket, as on one
machine.

A forwarder with a second IP address passed that check. So an address that is not the socket's own also needs two votes from
seeds at their listed addresses, or from peers at addresses that they have signed. One member has one such vote. By induction the
other voter is reached directly, and reports the true address.

**Tests.** `OwnContactTest.joinersThatOneMemberForwardsDoNotConfirmItsAddress` and
`joinersThatOneMemberForwardsDoNotConfirmItsSecondAddress`.

**Cost.** A node behind NAT verifies up to two proofs for each attempt. If all nodes but one seed are behind NAT, and the network
restarts while its other seeds are down, they become guards only once a second seed or a node with a public address runs.

**Open.** The second rule does not apply if the authority lists only one seed (`onlyListedSeedDoesNotGetItsSecondAddressSigned`,
expected to fail). No rule could: all that a joiner learns comes through that seed, which can reproduce each datagram of an honest
network whose other nodes are all behind NAT. Refusing to sign would leave such a network without guards for good.
