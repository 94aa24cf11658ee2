# A killed backup left its hidden file for good

**Fixed.** After SIGKILL, or SIGHUP as when ssh drops, a hidden file as large as the catalog could stay beside the backup.

- **Found by:** a tester (a model).
- **Cause:** Only the process that made the temporary file ever removed it.
- **Fix:** A backup holds a lock on its `.NAME.regrow-partial-NUMBER`, and the next one in that folder removes all such files that have no lock. That covers dated names and power cuts, which a handler for SIGHUP would not.
- **Cost:** What earlier releases left, as `.NAME.NUMBER`, cannot be told from a user's file, and stays. So does all of it on a file system without locks.
- **Test:** `TestAStreamRemovesWhatKilledOnesLeftAndNothingElse` in internal/base/atomicfile.
