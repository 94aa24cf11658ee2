# A deleted bucket's upload returned in the next bucket of its name

**Fixed.** After two restores with a backup between them, an upload that was open when its bucket was deleted could be listed and completed in a later bucket of that name, whose owner then read its bytes.

- **How it showed:** with the bucket deleted and made again in the first lost time, and the parts still on the nodes at the second loss.
- **Found by:** a tester of the operator's tools, first by chance under load.
- **Cause:** the first restore had to guess the later bucket, and a guessed bucket takes whatever bears its name, since it does not know when it was made.
- **Fix:** the bucket's [verdict](bug-restore-forgets-empty-bucket.md) says when. It is now guessed only if there is none, as for one of 0.1.0, or if two of the name were made and neither deleted.
- **Test:** `TestADeletedBucketsUploadStaysOutOfTheNextThroughTwoRestores` in test/replay_test.go, and `TestWhichBucketTheVerdictsMake` in internal/ops/recovery.
- **Cost:** none.
- **Tried to break it:** a tester of restores, on real processes, followed a deleted bucket's uploads through two restores, and found nothing more than what is under [a backup that straddles](bug-backup-straddles-bucket.md).
