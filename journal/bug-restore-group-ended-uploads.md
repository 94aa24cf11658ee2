# A merge revived what had ended

**Fixed.** `restore --group` on a sound group brought back deleted buckets and aborted uploads, and made a refused completion an object that nobody could delete.

- **How it showed:** after deleting a bucket with an open upload, after an abort in a write-once bucket, and with a backup that had a bucket which was deleted since.
- **Cause:** the parts of an upload that the group had ended looked lost. The backup's buckets were all created again.
- **Fix:** an upload of which the group has committed a part, and which it no longer has, has ended. It is not opened again, and a completion that was never committed is set aside.
  A sound group gains no upload at all. A bucket that any group knows as deleted is not created from the backup.
- **Test:** `TestAMergeIntoASoundGroupRevivesNothingThatHasEnded`, `TestAMergeDoesNotCompleteAnAbortedUploadInAWriteOnceBucket` and `TestAMergeIntoASoundGroupLeavesADeletedBucketDeleted` in test/sound_group_test.go.
- **Cost:** an unfinished upload whose record was deleted by hand must be started again.
- **Tried to break it:** a second engineer, who wrote none of it, read the change and found nothing. No attack was run on it alone.
