# A restored authority changed a seed's invite without saying so

**Found by** an independent test of the operator's tools.

**How it showed.** The operator revoked a seed whose invite had changed since the backup, and was told of no successor.

**Cause.** The restored file held a valid earlier invite, which the bulletin then named. Only newly minted invites were reported.

**Fix.** Each seed whose identity differs from the previous bulletin's is reported, with its file.

**Still open.** The restored file still overrides the bulletin, since copying an invite over it is the documented way to change a seed's invite.

**Tests.** `BulletinIssuerTest.restoredInviteThatReplacesARevokedSeedIsReported`. `restoredSeedFileDoesNotOverrideTheBulletin` is expected to fail.
