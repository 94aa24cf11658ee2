# A restore changed a write-once object

**Fixed.** After the loss of a group, a write-once key had a refused or an older version, for good.

- **How it showed:** a key was corrected just before its bucket was locked, or two writes raced and one got 403.
- **Cause:** in such a bucket the write that began first won.
- **Fix:** the [verdicts](verdicts.md) say which was committed, [as for any key](bug-restore-picks-wrong-write.md). None moves a record that a sound group or the backup knew as locked, and in these buckets none has anything released.
- **Test:** `TestARestoreKeepsTheLockedVersionInAWriteOnceBucket` and `TestARestoreDoesNotReplaceAWriteOnceObjectByTheWriteThatLost` in test/replay_test.go.
- **Cost:** that of the [verdicts](verdicts.md).
- **Tried to break it:** a second engineer, who wrote none of it, read the replay and ran fourteen random runs of writes, deletes and losses against it. [What that found](bug-restore-picks-wrong-write.md) is mended.
