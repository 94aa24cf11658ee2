# A node that ran without its disk was forgotten as a former holder

**Fixed.** A node whose slots had moved, and that was then started on the empty mount point of its disk, could be removed from its volumes' former holders. When the disk came back its copies went into quarantine, and could raise `unreferenced-data`. Nothing was lost.

- **Found by:** A tester of [an earlier fix](bug-returning-node-stops-erasing.md), by reading. Then shown in virtual time.
- **Cause:** A poll with no such slot was taken to prove that the copy was gone.
- **Fix:** A former holder is forgotten only once it has left the cluster file, or when 48 later ones of its site have followed.
- **Test:** `TestANodeThatRanWithoutItsDiskDuringManyMovesLeavesNothingInQuarantine` in test/reclaim_test.go.
- **Tried to break it:** A second tester only read it, and saw no fault.
- **Cost:** A volume's record grows by about 8 bytes with each move, up to 48 in each site.
