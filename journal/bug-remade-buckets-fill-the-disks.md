# A key could fill the disks by making its bucket again and again

**Fixed.** Deleting a bucket and making it each leave a verdict, and neither counted against the [ration](bug-verdicts-fill-the-disks.md) of a key whose bucket has a quota.

- **How it showed:** 1,000 such pairs took 9.8% of a tiny cluster's disks, where a key's ration is 5%.
- **Found by:** an earlier review, which left it as a lead. The author showed it.
- **Cause:** Only changes of objects were rationed. And a gateway took a deleted bucket to have no quota, although the name keeps it.
- **Fix:** CreateBucket is rationed as a write is, by the name's quota. DeleteBucket is never refused, since there can be no more of those than of new buckets.
- **Test:** `TestMakingABucketAgainAndAgainDoesNotFillTheDisks` in test/ration_test.go. The same flood now takes 0.6%.
- **Tried to break it:** A second tester read the change, and saw the test fail without it. It was not tried on real processes.
- **Cost:** A key that has used up its ration gets `SlowDown` for CreateBucket, if the name has a quota.

**Empty objects** were looked at too, and [fixed later](bug-one-key-fills-the-catalog.md). At the time they were left, for these reasons. A quota is defined as a sum of sizes, so to refuse one that fits would be a false 403, and a least size for each would not help: 400 million objects fill the largest catalog, and at 4 KiB
each they fit in a quota of 2 TB. Only a limit on the number of objects would, which regrow does not offer. The ration bounds how fast a key adds them, and [a group stops at 90%](../docs/metadata.md#damage-and-limits), where the key can still be revoked and its objects deleted.
