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

**Open.** Nothing connects two accounts or devices at one address (`SharedAddressTest.readersAtOneAddressContactOneColor`, expected to fail).
All that they share is the public address, and a host behind NAT learns that only from its first seed, which then has it. One color for
all readers of a network would fix it. But existing readers cannot change theirs, and one color would carry all stems.

A volunteer's color is in its certificate, so an unreachable one that is added after a reader cannot take hers. It now
[opens no tunnel](bug-volunteer-reads-in-second-color.md), but its links give her address to its color (`LaterVolunteerTest`, expected to fail).
Stopping her too was rejected: a tester that fails a volunteer's test on purpose could then lock the reader out for good.
