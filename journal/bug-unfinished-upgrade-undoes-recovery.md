# Until an upgrade was finished, recovery could undo acknowledged changes

**Fixed.** Of two overlapping loads of a backup, the later replaced the log, and with it a PUT and a delete that had been acknowledged meanwhile. And nodes that returned with an abandoned history closed five sound ledgers at their next start.

- **Found by:** a tester (a model), on real processes of 0.3.0 in a lab of 0.2.1. The first showed in 2 of 2 runs, and the second in 4 of 4. Both held after `regrow upgrade finish`.
- **Cause:** Before format 3 the log had no [generations](generations.md), so only the index ordered two histories, and a load took its index from the clock. The marked tests of that had been moved to format 3.
- **Fix:** [No process serves before format 3](one-format.md). Every load claims a generation, and migrated ledgers begin one as they start.
- **Tests:** `TestAfterAMigrationALoadThatStalledUndoesNothing` in test/lab/release, and `TestAHistoryThatWasLeftBeforeAMigrationUndoesNothingWhenItTurnsUp` in internal/ledger.
- **Cost:** that of the migration.
