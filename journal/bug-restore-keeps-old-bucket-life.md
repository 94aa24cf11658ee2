# A restore kept a deleted bucket in the place of its successor

**Fixed.** If the first catalog group went back to before a bucket was deleted and made again, a restore with a later backup kept the deleted bucket's record, and the next restore set aside what had been written since.

- **How it showed:** the old CORS rules were back. After a second loss, objects that were acknowledged between the two gave 404.
- **Found by:** a tester of the operator's tools.
- **Cause:** the restore went by the backup's bucket, but did not write it, since one of that name existed. Later labels named the deleted one.
- **Fix:** a bucket of the backup ends an earlier one of its name, unless that is write-once or the group is sound.
- **Test:** `TestARestoreTakesTheLaterBucketOfANameFromTheBackup` in test/replay_test.go.
- **Cost:** none.
- **Tried to break it:** a tester of restores, on real processes, made buckets again around the copies and backups of 13 restores, and found nothing.
