# A load of a backup that stalled undid what followed another

**Fixed.** With no log left, `regrow migrate FILE --accept-loss` stalled, and the operator ran it again elsewhere. When the first run went on, it stored the backup over the serving catalog, so acknowledged writes and deletes were undone.

- **Found by:** an attack on the operator's commands, on real processes, which stopped the first run with a signal.
- **Cause:** that run had looked for a log only at its start. It chose its position at the end, by the time, and so passed the log that had begun meanwhile. With a part of a log left, `Supersede` already looked again.
- **Fix:** it looks again after it has chosen its position, before and after it stores the checkpoint's pieces (`stillNoLog`). If it stalls after that, a run that starts later leaps further, so the late checkpoint is behind.
- **Test:** `TestALoadThatStalledUndoesNothingThatFollowedAnother` in `test/sim/replay`.
- **Cost:** two more lists of the log's files for such a load.
- **Limit:** the last look and the store are not one step, so [two runs that overlap](bug-overlapping-loads-undo-writes.md) can both pass it.
