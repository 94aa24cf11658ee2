# One leftover copy revived a deleted object

**Fixed.** A small object that was in the backup, and had been deleted and freed while one of its nodes was off, was current again after a restore.

- **How it showed:** that node was started for the restore, as the guide says.
- **Cause:** the rule for leftover copies was applied to new writes, and not to records.
- **Fix:** a record is set aside if more [witnesses](bug-restore-no-guard-for-merges.md) lack its stripes than nodes have them, except in a sound group or a write-once bucket. A copy on a node that no longer holds the slot counts for nothing once the holders have freed it.
- **Test:** `TestARestoreLeavesAFreedSmallObjectDeleted` in test/evidence_test.go.
- **Cost:** none.
- **Tried to break it:** a second engineer, who wrote none of it, attacked the rule of witnesses that this shares, and [two holes](bug-restore-no-guard-for-merges.md) were mended. Random runs of losses then lost nothing. A half-written recoded copy could make it set a live object aside, which is [mended](bug-restore-half-written-copy.md).
