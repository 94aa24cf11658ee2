# A key for `BUCKET/` had the rights of the bucket's owner

**Fixed.** `regrow key create --write images/` looks like a key for a prefix, which can erase no version. It could erase versions, suspend versioning and delete the bucket.

- **Cause:** The command stored the grant as `images`. And a gateway took whoever might write the empty key for the owner.
- **Fix:** The grant is stored as it was typed. It covers every object, and only a grant on the bucket or on `*` covers the bucket itself.
- **Not chosen:** To refuse the grant would leave no way to say "every object, but not the bucket", which is what most applications should have.
- **What remains:** A key that an earlier release made that way cannot be told from an owner's. A gateway of 0.2.1 takes a new one for an owner's.
- **Test:** `TestAKeyForAnEmptyPrefixHasEveryObjectButNotTheBucket` in internal/gateway/s3.
