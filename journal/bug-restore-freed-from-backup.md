# One leftover copy revived a deleted object

**Fixed.** A small object that was in the backup, and had been deleted and freed while one of its nodes was off, was current again after a restore.

- **How it showed:** that node was started for the restore, as the guide says.
- **Cause:** the rule for leftover copies was applied to new writes, and not to records.
- **Fix:** a record is set aside if more [witnesses](bug-restore-no-guard-for-merges.md) lack its stripes than nodes have them, except in a sound group or a write-once bucket. A copy on a node that no longer holds the slot counts for nothing once the holders have freed it.
- **Test:** `TestARestoreLeavesAFreedSmallObjectDeleted` in test/evidence_test.go.
- **Cost:** none.
