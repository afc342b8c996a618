# A service whose chunk disk was mounted late stayed down

**Found by** an independent test of the operator's tools.

**How it showed.** `chunks` was a symbolic link to a disk that was not mounted yet. The node exited with 2, which systemd does not restart.

**Cause.** Every missing file counted as bad input.

**Fix.** That start exits with 1.

**Test.** `NodeCommandsTest.chunkStoreOnAnUnmountedDiskIsAFailureAndNoBadInput`.
