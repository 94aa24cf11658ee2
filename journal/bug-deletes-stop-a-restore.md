# A restore took deletes for a loss

**Fixed.** If over half of a backup's objects had been deleted or replaced since, and freed, the restore opened nothing without `--accept-loss`. That flag also waives every real doubt.

- **Found by:** a reader of the code. The author showed it.
- **Cause:** the guard against a wrong backup, or wrong disks, predates verdicts, and counted every object that is on no node.
- **Fix:** an object does not count if a verdict that the backup lacks has changed its key.
- **What remains:** verdicts last for two or three days. With an older backup the restore still asks, since nodes that were put back to before the backup would look the same.
- **Test:** `TestObjectsThatWereDeletedSinceTheBackupStopNoRestore` in test/evidence_test.go.
- **Tried to break it:** A second tester read the change, and ran nothing on real processes. Its test fails without the fix.
- **Cost:** the restore keeps the names of those objects in memory, beside the ids that it kept already.
