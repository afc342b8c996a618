# The repeat after a failed final rename can discard part of a download

- **State:** Open.
- **Found by:** an independent test of the clients.
- **Symptom:** `get -o FILE` failed at its rename. On a disk with space for one copy, the repeat failed and kept 577,536 of
  3,000,000 bytes. A third command fetched the rest. No wrong byte was saved.
- **Cause:** `StagingDirectory.recoverContent` unlinks the staged file and copies it, to shed the destination's permissions.
- **Considered, not implemented:** Keeping the file until the copy is complete would make every repeat fail on that disk. Renaming it
  would keep another file's ACL. Copying from the end while truncating the source needs a writable source and sparse files.
- **Test:** `TransferCommandsTest.failedRecoveryKeepsTheStagedBytes`, which is expected to fail.
