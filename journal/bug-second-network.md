# New nodes formed a second network

**Found by** an independent test of the operator's tools.

**Symptom.** A new set of seeds that reached only each other denied saved files.

**Cause.** Nodes without a history took any 12 nodes for the whole network.

**Fix.** A node that has a bulletin, or has heard of a roster, founds no network. New seeds get the bulletin that names them.

**Open.** Invites from before any bulletin say nothing about the network's age. Their nodes have the same inputs as the first nodes of
a new network, which must start without a further step, so no rule can tell the two apart. Requiring a signed statement that the network is
founded would close this, and would break the documented start.

**Cost.** A bulletin that is signed before the first 16 nodes have run needs `--node-count 16`.

**Test.** `DenialEvidenceTest.newNodesWithABulletinFoundNoSecondNetwork`. `newNodesWithoutABulletinFoundNoSecondNetwork` is expected to fail.
