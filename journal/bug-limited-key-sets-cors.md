# A limited key could change a bucket's CORS rules

**Fixed.** A key with `--write b --read b/raw/` could set and delete the rules of all of `b`. One with `--write b --read b/` was not limited at all.

- **How it showed:** The first got 204 for DeleteBucketCors. The second deleted its bucket.
- **Found by:** the [attacks on the earlier fixes](attacks-on-0-2-1.md).
- **Cause:** CORS asked only for a grant on the bucket's root, as [DeleteBucket once did](bug-limited-key-remakes-bucket.md). And `key create` took `b/` for `b`, and kept the wider right of the two.
- **Fix:** CORS needs a key that may write all of the bucket. Beside a grant on `b`, one on `b/` is kept, and decides since it is the longer.
- **What remains:** A key that was made so earlier has only `--write b`, as `regrow key list` shows.
- **Tests:** `TestAKeyThatMayNotWritePartOfABucketCannotChangeItsCORSRules` in internal/gateway/s3, and `TestAGrantWithAnEmptyPrefixIsLongerThanItsBuckets` in cmd/regrow.
- **Cost:** None.
