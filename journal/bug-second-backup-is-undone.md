# Ledgers on old disks undid all that followed a second backup

**Fixed.** An object that was acknowledged after `migrate FILE` was 404. It took two losses of the whole log, and then the return of the ledgers' disks from between them.

- **Found by:** reading [the fix for a first such loss](bug-backup-without-a-log-does-not-leap.md), and then a simulation.
- **Cause:** with no log, nothing told of the first leap, so both backups were loaded at the same position. The lost history was then the longer one. A ledger whose own log did not reach back to that position could not see that the two differed.
- **Fix:** a leap goes to an index and an epoch that count the cluster's time, at 32,000 entries a second. No log grows that fast, so that is beyond every earlier history. The old ledgers are then simply behind, and load the checkpoint. `restore --accept-loss` leaps the same way.
- **Tests:** `TestLedgersReturnOnOldDisksAfterASecondBackupWasLoaded` in `test/sim/replay`, and `TestASuccessorPassesEveryEarlierHistory` in `internal/ledger/archive`.
- **How it was attacked:** one lab of real processes lost its log twice. After each load, two ledgers and then all five returned on old disks, and every answer was right.
- **Cost:** entries' numbers have 14 digits after such a loss. No format changes.
- **Limit:** with no log left, only the clock orders two histories' indexes. If the cluster's time at the second load is before that at the first, [a part of the bug is back](bug-earlier-clock-undoes-a-backup.md), whose fix took the epoch off the clock. A leap passes whatever is left of a log, however wrong the clock is.
