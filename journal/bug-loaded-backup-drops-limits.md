# A loaded backup did not bring back limits and pauses

**Fixed.** If the map and the log were both lost, `regrow migrate FILE` left repair with no limit, and jobs unpaused. After any loss of the map, no setting held until the ledgers had opened.

- **Found by** a test of the operator's tools on real processes.
- **Cause:** the load did not use the backup's drains, budgets and limits, and a backup had no pauses. Nothing told a map that was rebuilt from nothing from one whose operators had set nothing.
- **Fix:** such a map now says so (`Snapshot.Unsettled`), until its settings are put back. Meanwhile repair is paused, and packing, recoding and pruning wait.
  A backup has the catalog's copy of the settings, and the load takes that only for such a map. So it also works if `regrow restore` has rebuilt the map first, and leaves a surviving map's later settings alone.
- **Tests:** `TestALimitOutlivesTheMapAndTheLogInABackup` and the two after it, in test/sim/replay.
- **Cost:** until the ledgers open, only data with a margin under 2 is repaired, unless an operator runs `regrow repair resume`. That repair has the default budget.
- **Not covered:** a map that has only gone back keeps its older settings until the ledgers open. The pause, and a backup's pauses, begin with `regrow upgrade finish`.
