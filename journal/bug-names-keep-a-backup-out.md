# Names of lost segments kept a backup from being loaded

**Fixed.** The nodes lost all files of the log, and the ledgers were down. `regrow migrate FILE --accept-loss` waited for 20 s, and then refused until most ledgers ran. Nothing was lost.

- **Found by:** running the case of an earlier bug again, on real processes. It failed in three of three runs.
- **Cause:** with no log at all, a backup needs no ledger. Since [the fix that syncs a mark](bug-rot-found-at-start-leaves-no-name.md), a node always names its latest segment if that file is gone. Before, it did so only if its index had it. `migrate` took such a name for a part of the log.
- **Fix:** if the nodes have only names (`Survey.Gone`), and most ledgers are [known to be stopped](bug-backup-passes-paused-ledgers.md), the backup is loaded (`MayReplace`). Nor does a survey wait for files that are not listed. Empty ledgers still stay closed because of those names, and the leap still passes them.
- **Tests:** in `test/sim/replay`, `TestABackupNeedsNoLedgerIfOnlyNamesAreLeftOfTheLog` fails without the fix. `TestABackupIsNotLoadedBesideOneLedgerIfOnlyNamesAreLeftOfTheLog` and `TestABackupReplacesALogWhoseStartIsLost` hold the other side.
- **Cost:** such a name no longer stops an operator who loads a backup while ledgers with sound disks are all off. Nothing ever did when the nodes had no name.
- **The same message by chance:** that case removes only the volume which took the log at its first request. If the volumes' turn of 2 s ends while it writes, later segments survive, as they did in two of six runs. The refusal is then right, and the manual's: start the ledgers on empty folders.
