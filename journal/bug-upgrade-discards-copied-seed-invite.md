# An upgraded authority discarded a copied seed invite

**Found by** an independent test of the operator's tools.

**How it showed.** After moving a seed with 0.2.0, the operator copied `seeds/OLD.invite` over `seeds/NEW.invite`. The first `network bulletin` of 0.3.0
renamed the copy, and signed an identity that no node ran.

**Cause.** Without `seed-ids.tsv`, an invite's label told whether it was minted for the seed. 0.2.0 lists no seeds, so the label came from the file's present name.

**Fix.** An invite that another file in `seeds/` holds too is a copy.

**Test.** `BulletinIssuerTest.copyOfAFormerSeedsInviteIsKeptAfterAnUpgrade`.

## Open: a copy without its original

A former seed's invite that was moved, or copied from elsewhere, looks like [a restored file](bug-restored-seed-invite-unreported.md) of 0.2.0: an unlisted invite that the
bulletin does not name. Letting the file take precedence would bring that bug back. The command warns, and a second copy is kept.

**Test.** `copyFromOutsideTheAuthorityIsKeptAfterAnUpgrade` is expected to fail.
