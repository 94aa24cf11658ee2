# A last ledger's checkpoint could undo acknowledged changes

**Fixed.** A ledger with no majority stores its catalog for those that cannot start. If they came back on old disks meanwhile, and went on without it, their acknowledged changes were lost at their next start.

- **How it showed:** in a test of five ledgers in one process. It takes lost checkpoints, four ledgers on empty and then on old disks, and a fifth that is cut off from them.
- **Found by:** reading [the fix that added the bequest](bug-lost-piece-closes-catalog.md).
- **Cause:** its files vouched for entries that were never stored, on the others' word of up to a minute before. So they outranked the history that had won.
- **Fix:** it first stores those entries as ordinary segments. After each, most voters must say anew that they cannot start, so they will find it. A standby no longer counts itself among them.
- **Test:** `TestABequestUndoesNothingThatTheOthersHaveAcknowledgedMeanwhile` in `internal/ledger`.
- **Cost:** a bequest waits up to 3 s for each such segment.
- **Left:** a voter's word counted from its arrival, so a delayed one could still mislead. That has since been [fixed](bug-bequest-believes-late-word.md).
