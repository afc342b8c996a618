# One reader got two colors

**Found by** an independent test of privacy.

**Symptom.** After a new invite, with a second data directory, or beside an unreachable volunteer, 5 to 7 nodes that had her
address served her next download. `--invite` also ignored `ZIRCON_DATA_DIR`, which made a second state.

**Cause.** Each state file drew its own color. A data directory refused a new reader invite, and the error advised another
directory.

**Fix.** `SharedColor` makes the state file of `--invite` the record for all of a user's nodes. A reader invite replaces
another of the same network. The error for a damaged state says what deleting it risks.

**Tests.** `DefaultReaderTest.dataDirectoriesAndNewInvitesKeepTheColor` and `SharedColorTest`.

**Cost.** A reader with a data directory leaves her color and entry seed in her home directory. A data directory that already
has another color than that record is refused.

**Open.** Nothing connects two accounts or devices at one address. A volunteer's color is in its certificate, so one that is
added after a reader cannot take hers. Its first start [contacts all colors](bug-unreachable-volunteer-contacts.md) in any
case. `SharedAddressTest.readersAtOneAddressContactOneColor` and `LaterVolunteerTest` are expected to fail.
