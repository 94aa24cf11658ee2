# One bad inode stopped all freeing on its node

**Fixed.** After one segment's inode had rotted, its node gave no space back, and could not be restarted.

- **How it showed:** a deleted fragment in another file stayed on the disk for good.
- **Cause:** erasing, removing and the survey at the start each gave up at the first error of any file.
- **Fix:** they ask [the same judge](bug-unreadable-stays-listed.md) as reads do, and pass over a file that is at fault on a disk that works. An error of the whole disk still stops them, so no garbage is forgotten.
- **Test:** `TestOneFileThatCannotBeOpenedHoldsUpNoOtherGarbage` and `TestABadInodeDoesNotKeepAStoreFromStarting` in internal/node/store/judge_test.go.
- **Cost:** none. The bad file's own space comes back only with a check of the file system.
- **Tried to break it:** A second engineer, who wrote none of it, found that a file which can be read but not written held up all other garbage in the same way. That is now passed over too (`TestAFileThatCannotBeWrittenHoldsUpNoOtherGarbage`).
