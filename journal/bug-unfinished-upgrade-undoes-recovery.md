# Until an upgrade was finished, recovery could undo acknowledged changes

**Fixed.** Of two overlapping loads of a backup, the later replaced the log, and with it a PUT and a delete that had been acknowledged meanwhile. And nodes that returned with an abandoned history closed five sound ledgers at their next start.

- **Found by:** a tester (a model), on real processes of 0.3.0 in a lab of 0.2.1. The first showed in 2 of 2 runs, and the second in 4 of 4. Both held after `regrow upgrade finish`.
- **Cause:** Before format 3 the log had no [generations](generations.md), so only the index ordered two histories, and a load took its index from the clock. The marked tests of that had been moved to format 3.
- **Fix:** [No process serves before format 3](one-format.md). Every load claims a generation, and migrated ledgers begin one as they start.
- **A cluster that has both histories already** would have stayed closed after its migration, as a unit test showed. Nothing in the files says which is live. So if a ledger's log differs from the archive's end, and a replay of the archive meets two histories, it keeps its own. Nothing could open in that state before. The first generation then supersedes the other history. The model has no generation zero, so it does not cover this. If the ledgers' disks are lost too, they still do not open.
- **Tests:** `TestAfterAMigrationALoadThatStalledUndoesNothing` in test/lab/release, and `TestAHistoryThatWasLeftBeforeAMigrationUndoesNothingWhenItTurnsUp` and `TestAHistoryThatTurnedUpBeforeAMigrationClosesNoSoundLedger` in internal/ledger.
- **Cost:** that of the migration.
