# Upgraded nodes deny the chunks of distant donors

**Found by** an independent test of the operator's tools. It is open.

**Symptom.** Of 168 nodes of 0.2.0, 152 were full, and 16 donors in one third of the ring held most copies. All restarted with this
release and larger quotas. In two runs, 90 of 2,998 and 166 of 2,937 saved chunks got 404, for up to about 100 s.

**Cause.** A donor's extent reaches past full nodes only while they are full, and 0.2.0 saved no extent. The nodes in the gap reconcile only
with each other, and take custody without a predecessor. They deny the keys until the donors have handed the copies back.

**Tried.** An upgraded node retained the extent of its farthest stored key. The simulation still denied most fetches for all of its
60 s, from the third second on. The likely reason is that the nodes adopt at their first sync, before the donors have searched that far.
The change was removed, since it also adds up to 768 links to a node. A fix must also delay the adoption.

**Test.** `DenialEvidenceTest.upgradeCausesNoDenialOfChunksOnDistantHolders`, expected to fail.
