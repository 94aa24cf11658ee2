# A healer's forged tokens could bring a revoked key back

**Fixed.** A thief with a healer's certificate could make an S3 key that was revoked since the backup work again after a restore. It had to keep forging until the catalog was lost.

- **How it showed:** a token with the nonce from before the revocation was written as the group's latest. Every site handed it to its nodes, and their testimony then called the old backup's keys current.
- **Found by:** a reviewer of [an earlier fix](bug-one-token-revives-a-key.md), by reading.
- **Cause:** any healer writes tokens, and the others handed them out unseen. It could also vouch in other sites' names, so that a revocation seemed to have reached their nodes.
- **Fix:** no process hands out or vouches for a token whose nonces are not the group's, which no healer can write. It makes a new token instead. The embedded etcd lets a healer vouch only for its own site.
  So a thief can still keep a revocation from reaching the nodes, but the command then says so.
- **Test:** `TestAForgedTokenMakesNoNodeForgetARevocation` in internal/meta/fence, and `TestAHealerWritesNoOtherSitesRecordsAndNoEra` in test/stolen_healer_test.go, which now also tries to vouch.
- **Tried to break it:** a tester of the core, by reading only, and found nothing.
- **Cost:** none. Your own etcd does not check who vouches.
