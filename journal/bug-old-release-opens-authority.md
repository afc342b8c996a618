# Open: 0.2.0 can sign with an upgraded authority

**Found by** an independent test of the operator's tools.

**How it showed.** After `authority/bulletin` was replaced with a file of version 1, 0.2.0 signed again, listed a revoked publisher as valid, and rewrote
another publisher's invite. It was seen once.

**Cause.** Only the version of `bulletin` makes 0.2.0 refuse the directory. It does not read `signed-bulletin`.

**No fix was tried.** A new version of `authority.key` would stop 0.2.0. That needs a migration of the one file that cannot be replaced, and which may be read-only.

**Test.** `BulletinIssuerTest.authorityThatHasSignedHasNoKeyFileOfVersionOne` is expected to fail. It checks the key file, and does not run 0.2.0.
