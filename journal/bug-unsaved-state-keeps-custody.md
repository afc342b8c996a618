# Nodes that could not save their state denied saved files

**Found by** an independent test of the operator's tools.

**How it showed.** 16 nodes shared a full file system. 12 joined on another, and received 32 chunks, a file and an edition. After a crash of all, the 16
started first. They denied the chunks and the file, and resolved the name to the older edition.

**Cause.** A failed save was logged and dropped. The saved roster and custody were those from before the growth.

**Fix.** A save that cannot replace `state.json` overwrites [a preallocated file](../docs/formats/data-directory.md#statereserve). If that fails too, as
it can on a copy-on-write file system, the node creates an empty marker, and retries every second. A start that finds the marker discards the custody.
A start that cannot parse `state.json` creates the marker too, since its error advises restoring a backup.

**Cost.** At least 512 KiB for each ring node. If most nodes of an arc start with the marker, its absent keys and names get retry-later until a bulletin states the node count.

**Tests.** `UnwritableStateTest`, and `LostChunkStoreTest.nodeWhoseLastSaveFailedStartsWithoutCustody` and `backupThatReplacesADamagedStateGivesNoCustody`.

## Open: a disk that accepts no write

A read-only, frozen or unmounted disk takes no marker. It then has the same bytes as after a crash at the time of the fault, and discarding the custody after every
crash would end all names after a power cut. Replacing an intact `state.json` by an earlier one leaves those bytes too. A node that is upgraded on a full file system has no reserve and no custody yet, and repeats its upgrade at the next start.

Only the running node can act, by not counting towards any quorum while its saves fail. That was not built: a network that is upgraded on a full
file system would then resolve no name.

**Test.** `LostChunkStoreTest.nodeThatCouldWriteNothingStartsWithoutOutdatedCustody` is expected to fail. The case has not been run on real nodes.
