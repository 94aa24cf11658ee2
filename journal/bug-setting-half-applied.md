# An interrupted change of a bucket's settings took effect by half

**Fixed.** After a gateway died during PutBucketVersioning, `regrow bucket list` said that versioning was on, and an overwrite still erased the old object. A quota did likewise after Ctrl-C.

- **Found by** a test that killed gateways on real processes. It showed in about a third of the buckets, on 0.2.0 too.
- **Cause:** the list shows the bucket's record, and writes obey their group's copy. Those changed in separate transactions, even with one group, and only GetBucketVersioning or another change caught a copy up.
- **Fix:** the first group's copy changes in the record's own transaction, which is all that a new cluster has. With more groups, a list of buckets catches the copies up before it answers, and the `prune` job asks for one.
- **Test:** `TestASettingWhoseCallerDiedHoldsOnceItIsListed` in meta/catalog.
- **Cost:** a list of buckets takes one more read of each group.
