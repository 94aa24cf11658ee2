# Empty disks counted as having freed an object

**Fixed.** After seven disks were replaced, a restore set a small object aside, and turned a multipart one into an upload that would expire.

- **How it showed:** a 404 for an acknowledged object, within the ten nodes that data survives.
- **Cause:** a stripe on fewer than half of its nodes was taken for the remains of a delete, whatever disks the others were on.
- **Fix:** it is so only if more [witnesses](bug-restore-no-guard-for-merges.md) lack it than nodes have it.
- **Test:** `TestARestoreBringsBackSmallObjectsFromTheCopiesThatAreLeft` in test/evidence_test.go.
- **Cost:** with neither a map nor a backup, a deleted small object that some node missed can come back, if it is the oldest of its volume or the other holders disagree.
- **Tried to break it:** a second engineer, who wrote none of it, attacked the rule of witnesses that this shares, and [two holes](bug-restore-no-guard-for-merges.md) were mended. Random runs of losses then lost nothing.
