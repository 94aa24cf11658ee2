# A backup that straddled two buckets of one name

**Fixed.** If a bucket was deleted and made again while a backup ran, a restore from that backup put the new bucket's objects in `regrow-set-aside`.

- **How it showed:** `regrow backup` was stopped for a while, to stand for a long one. After the restore, the three objects that had been written meanwhile gave 404.
- **Found by:** a tester of the operator's tools.
- **Cause:** a backup reads the buckets first. The restore took every record to be of the bucket in that list, which a verdict said was deleted.
- **Fix:** the backup reads the buckets again at its end, and names those that have ended. Their records are not read. A bucket is empty when it is deleted, so all that matters of the name is in the lost time, and the labels say which bucket it is of.
- **Test:** `TestABackupMayStraddleTwoBucketsOfOneName` in test/replay_test.go.
- **Cost:** an optional field in a backup's header.
- **Tried to break it:** a tester of restores made a bucket and began an upload while the backup ran, and deleted the bucket afterwards. The upload then brought it back, or turned up in the next bucket of its name.
  A restore now goes by the bucket's date in the upload's own record. `TestABucketThatWasMadeDuringABackupStaysDeleted` shows that.
