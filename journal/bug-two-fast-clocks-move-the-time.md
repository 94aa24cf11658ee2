# Two fast clocks moved the cluster's time

**Fixed** for a process that runs. Two fast sites of four outvoted a third while the fourth was silent. With all four up they did so for a moment in each round, since each vote counts as it comes. Locks and uploads could then end early.

- **Found by:** reading. It is past the promise, which is for one wrong clock.
- **Fix:** a site that has not voted counts for the time that the process has carried so far. So only most of all sites can move it forward.
- **Test:** `TestOnlyMostOfAllSitesMoveTheTimeForward`.
- **Cost:** while half of the sites are silent, a process cannot move its time forward, and goes on by its monotonic clock.
- **Limit:** a process that starts has carried nothing, and [cannot tell](rollbacks-left.md#no-fix-is-possible).
