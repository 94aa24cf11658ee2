# An abandoned history of generation zero kept empty ledgers closed

**Fixed.** After a migration, empty ledgers could not load the catalog if nodes had brought back the files of a history that was abandoned before it. They said "the ledgers' logs have diverged", for good.

- **Found by:** CI. `TestAHistoryThatWasLeftBeforeAMigrationUndoesNothingWhenItTurnsUp` failed once. With the ordinary scheduler and busy cores, six loops of six met the failure within a minute.
- **Cause:** files of generation zero do not say which history they are of, and the names of both histories vouch for their own entries. A replay went forward from the fork, and took whichever segment led furthest. The test passed whenever that was the live one.
  An abandoned merged segment, or an abandoned checkpoint, won in the same way.
- **Fix:** once a generation has begun, a replay first follows the hashes backwards, from a position that the generation states, and then reads only the segments on that chain. A checkpoint that is not on the chain is passed over. See `internal/ledger/archive/trace.go`.
- **Not chosen:** going forward, and turning back at a dead end. A replay hands its entries to a store, which cannot undo them.
- **Cost:** a replay reads the segments of generation zero twice, or three times behind a checkpoint of that generation. That ends with the first checkpoint after the migration.
- **Tests:** `TestAnAbandonedHistoryOfGenerationZeroIsPassedOverOnceAGenerationHasBegun` in `internal/ledger/archive` has each order, and all its six cases failed before.
