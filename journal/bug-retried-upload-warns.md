# A retried part of an open upload raised a warning

**Fixed.** In a write-once bucket, a part that was sent twice with the same bytes raised `conflicting-write-once` until its upload was completed.

- **Found by** repeating each kind of write on a lab, and then reading the status.
- **Cause:** the first try was compared only with the key's object, and there was none yet.
- **Fix:** while the key is absent and the upload is open, it is compared with the upload's present part. That copy is vetted as an object's is, so it cannot go without a warning in its turn.
- **Test:** `TestAReplacedPartIsComparedWithItsOpenUpload`.
- **Cost:** one more lookup in the catalog for doomed parts of absent keys, and a comparison of their bytes.
