# A second backup that is loaded under an earlier clock can be undone

**Fixed,** from `regrow upgrade finish` on. The whole log is lost twice, and a backup is loaded each time. If the cluster's time at the second load is before that at the first, the log from between the two has the higher indexes. Should nodes return with its files, ledgers that start then go on from those, and undo acknowledged changes.
Ledgers that returned on their own old disks did the same. That part is fixed.

- **Found by:** working out the limits of [the fix for a second backup](bug-second-backup-is-undone.md). A simulation then showed the ledgers' part: an acknowledged object was 404. The nodes' part was found by reading `surveyList`, and was not run on a cluster.
- **Cause:** with no log left, only the clock ordered the two histories (`Survey.Successor`). It still gives the index.
- **Fix, for the ledgers:** the epoch now follows the cluster map's era and its count of tokens (`Token.Reached`). A restore of the map begins its era beyond that, so no clock puts it back.
  Epochs never fall along one history. So a ledger whose log begins after the archive's end, but in an earlier epoch, knows that it is superseded, and loads the archive. A ledger of 0.2.0 lacks that check.
- **Tests of that:** `TestLedgersReturnOnOldDisksAfterASecondBackupUnderAnEarlierClock` in `test/sim/replay`, with the map kept and lost, and `TestANewEraPassesTheTokensOfTheLast` in `internal/ops/recovery`.
- **Cost:** one more read of the map for a leap. No format changes.
- **Why the index does not follow the tokens too:** a file's name has room for 48 bits of it, which leaves about 4,000 entries for each token. A busy log could pass that, and would then undo a backup although every clock was right.
- **Fix, for the nodes:** each file now states its [generation](generations.md), and the index orders nothing between histories. No clock is read.
- **Test:** `TestASecondBackupSupersedesTheFirstAndItsFilesAreFreed` in internal/ledger/archive. The same story also held on real processes.
