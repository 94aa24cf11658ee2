# A healer's certificate could pause another site's repair for good

**Fixed.** By writing the key `m/p`, a healer paused the first site's repair, which only operators may, and `regrow repair resume` did not end that. Limits, budgets, drains and other sites' totals could be set in the same way.

- **Found by:** a tester of the operator's tools, on real processes.
- **Cause:** The map read a missing or malformed number in a key as 0, and took `01` for 1. The rules about who writes what, and the commands that delete a record, go by the exact key.
- **Fix:** A record counts only under its own key. Any other is ignored, also one that is already there.
- **Test:** `TestARecordCountsOnlyUnderItsOwnKey` in internal/meta/clustermap.
- **Cost:** None. A healer of 0.1.0 still heeds such a key.
- **Tried to break it:** A second tester found, by reading, that 0.1.0 spells every key as this release does. On real processes, a pause, a limit and a maintenance that 0.1.0 had written still held after the upgrade, and the pause and the maintenance could be ended.
