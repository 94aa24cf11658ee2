# A ledger's disk opened a whole bucket that had one public prefix

**Fixed.** The row that makes a prefix public had a secret in plain text, and could sign requests.

- **How it showed:** 40 characters from any ledger's or etcd member's files signed a link as `public/BUCKET`, which read private objects and old versions.
- **Found by:** a tester (a model), on real processes.
- **Cause:** `publish` drew a secret as for any key, and did not seal it. `findCredential` took the row for a key, whose grant is the whole bucket, and left out the permits that narrow it.
- **Fix:** No id that begins with `public/` can sign, nor be the parent of a session, which also ends the secrets that are on disks. New rows have a seal that nothing opens, so gateways of 0.3.0 cannot sign with them either.
- **Tests:** `TestAPublicBucketsKeySignsNothing` in internal/gateway/s3.
- **Cost:** None.
