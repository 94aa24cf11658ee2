# A limited key could turn versioning off

**Fixed.** A key with `--write b --read b/raw/` could delete the empty bucket and make it again, which ended uploads in `raw/` and its versioning.

- **How it showed:** Its DeleteBucket and CreateBucket succeeded, and its next overwrite erased a version.
- **Found by:** a script on real processes.
- **Cause:** DeleteBucket asked only for a grant on the bucket's root.
- **Fix:** It needs a key that may write all of the bucket, as versioning does.
- **Tests:** `TestAKeyThatMayNotWritePartOfABucketCannotDeleteIt` in internal/gateway/s3.
- **Cost:** None.
