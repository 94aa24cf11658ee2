# One node could bring a revoked key back

**Fixed.** A node or a healer that had been taken over could make an S3 key that was revoked since the backup work again after a restore.

- **How it showed:** on real processes. One node was given a token that was later than all others, with the nonce from before the revocation, and the restore took the backup's keys for current.
- **Cause:** it went by the single latest token.
- **Fix:** it takes each site's latest, and the two latest of those must both show the backup's nonce. Two sites know of each revocation, so one that lies leaves the other. The same holds for write-once.
- **Test:** `TestOneSitesTokenMakesNoBackupCurrent` in internal/cluster/lineage.
- **Cost:** keys must also be confirmed if the backup has a revocation that only one site has heard of.
- **Tried to break it:** a second engineer, who wrote none of it, read the change and the changed test, and found nothing. A third ran the first case again on real processes, and the key stayed held back.
  By reading only, they saw that a stolen healer could write tokens with an old nonce into the group itself, which every site handed on. That is [mended too](bug-forged-token-revives-a-key.md).

Changed test: in `TestWhoseRevocationsAreComplete` each token was on one site's nodes only. It is now in both sites. The answers that it demands are the same.
