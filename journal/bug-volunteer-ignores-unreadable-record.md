# A new volunteer took an unreadable color record for an absent one

- **Found by** an independent test of privacy.
- **Symptom.** `zircon-reader` was a symbolic link to an unmounted volume. The volunteer read in red, and the user's blue guards served its chunks.
- **Cause.** Only readers required a readable record.
- **Fix.** A volunteer without a color does not start if `zircon-reader` exists and the record is unreadable
  (`SharedColorTest.onlyANewVolunteerIsRefusedWhileTheRecordsVolumeIsNotMounted`).
- **Open.** It still starts and reads if a directory above `zircon-reader` is unreadable. Service accounts often cannot read their home directory, and a refusal would stop them.
  `SharedColorTest.newVolunteerReadsNothingWhileTheStateHomeIsUnreadable` is expected to fail.
