# A restore erased a group that lacked only its stamp

**Fixed.** If one key of a catalog group, its stamp, had been deleted, a restore took the group for empty and erased all its records, with the S3 keys.

- **How it showed:** in a review of what erases. A healer's certificate deleted the stamp. After `regrow restore --no-backup` the objects were back from their fragments, but an S3 key was gone.
- **Cause:** a restore that fills an empty group writes the stamp last, so the next one threw away whatever a group without a stamp held.
- **Fix:** a restore marks a group that it has begun to fill, with a key that healers cannot write. A group that has records and no such mark is merged into, and stamped again.
- **Test:** `TestARestoreKeepsTheRecordsOfAGroupThatLacksOnlyItsStamp` in test/sound_group_test.go.
- **Cost:** one more key while a restore runs.
- **Failed attempts:** the first form also had healers look for S3 keys, which they may not read, so no new cluster came up on real members. Simulated members check no roles. Healers now have a call of their own.
- **Tried to break it:** a second engineer, who wrote none of it, had found the bug, and read the fix. No further attack was run.
