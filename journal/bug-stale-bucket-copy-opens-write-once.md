# An old copy of a bucket's record opened a write-once bucket

**Fixed.** If a group was started on copies from before an earlier restore, and restored, it could keep its old record of a bucket, so that write-once objects could be overwritten and deleted.

- **How it showed:** after the second restore, 10 of 16 overwrites and deletes in a write-once bucket succeeded, while the status was healthy.
- **Found by:** a tester of the operator's tools, who also saw the reverse by reading: the first group's old record could hide a later bucket.
- **Cause:** records and copies were ordered by their versions, which a restore into empty groups counts from one again.
- **Fix:** if the first group is not being restored, its records replace the copies of the groups that are. If it is, the later bucket of a name wins, then a deleted one over an open one, and only then the higher version.
- **Test:** `TestAnOldCopyOfABucketDoesNotWinByItsVersion` in internal/meta/catalog.
- **Cost:** an optional field in an upload's record.
- **Tried to break it:** a tester of restores found that open uploads then vanished, if their bucket's name had been used before: they named it by the version that created it. They now also have its date, which a restore keeps.
  `TestAnUploadOutlastsAnotherCountOfItsBucketsVersions` shows that.
  They also found that an old record could open a bucket that awaited confirmation. It now stays closed if any record says so: `TestAnOldRecordDoesNotConfirmABucket`.
  Another tester showed that uploads which 0.1.0 had begun still vanished, since they have no date. A restore now gives them one before it changes the count, and the same test covers that.
