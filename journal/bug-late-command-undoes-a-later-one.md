# An operator's command could land after a later one

**Fixed.** A pause, a limit, a budget, a drain, a window or a topology that had timed out could take effect after a later command that took it back.

- **How it showed:** A test held the transaction of `repair pause` back, ran `repair resume`, and let the first arrive. Repair was paused. It was not tried on real processes.
- **Found by:** reading, after [the same fault in a bucket's settings](bug-late-suspend.md).
- **Cause:** Pauses, limits, budgets, `drain --cancel`, jobs' pauses and `reclaim resume` had no condition. Drains, windows and topologies had one, but a cancel deletes a row, or finds none, and leaves nothing to compare.
- **Fix:** Every command writes one row of the map's group, and requires that no other has since it looked. That includes ending a window that does not exist, and applying the file that is in force. Programs of 0.2.0 neither read nor watch the row.
- **A fault of the first fix:** The row lay where healers may not read, so they could not record an edition (`TestASiteJoinsWhileAnotherIsCutOff`). A new rule would not have helped while the map's members ran 0.2.0, so the row now lies among the records.
- **What remains:** A command that is run with the program of 0.2.0 does not write the row. `apply --offline` does not use the map.
- **Tests:** `TestACommandThatWasGivenUpUndoesNoLaterOne` in internal/meta/clustermap.
- **Cost:** One more read for each command. Two commands at once make one of them try again.
