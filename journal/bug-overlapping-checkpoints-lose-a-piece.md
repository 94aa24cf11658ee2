# Overlapping checkpoints could both lose a piece

**Fixed.** Until the next checkpoint, only the ledgers' own disks would then have had the catalog.

- **How it showed:** in a unit test. Two slow checkpoints used pieces of the oldest, and a third overtook them, so that those were pruned. The deletes landed only after another round had pruned the sound checkpoints.
- **Found by:** reading, as a lead of the [attacks](attacks-on-0-2-1.md). With one slow checkpoint, or prompt deletes, nothing was lost.
- **Cause:** pruning went on behind two checkpoints that [shared a piece](bug-checkpoints-share-pieces.md).
- **Fix:** it waits for two that share none.
- **Test:** `TestPiecesThatArePrunedUnderACheckpointLoseNothing` in `internal/ledger/archive`.
- **Cost:** after such an overlap, and after the upgrade, the nodes keep one more checkpoint for a while.
- **Left:** two slow checkpoints that use wholly different pieces of the oldest would pass. No test has made such a pair, since every store has the same file of options.
