# A loaded backup does not bring back limits and pauses

**Open.** If the map and the log are both lost, `regrow migrate FILE` leaves repair with no limit, and jobs unpaused. That is beyond the tolerances.

- **Found by** a test of the operator's tools on real processes.
- **Cause:** a backup has the drains, budgets and limits, but the load does not use them. It has no pauses.
- **Test:** `TestALimitOutlivesTheMapAndTheLogInABackup` in test/sim/replay.
- **What a fix needs:** to load them as the ledgers' copy of the settings would also remove newer ones from a map that was only rolled back. So the load must set them itself, and only in a map that it has rebuilt. No fix was built.
