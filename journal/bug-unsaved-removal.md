# A reopened index brought a deleted fragment back, or lost a compacted one

**Fixed.** After a passing error of a node's index, a deleted fragment could be back. After two such errors a sound one could be dropped.

- **How it showed:** a fragment was written and deleted before the index had saved either, and was listed again after the reopening. The second case was a suspicion, and a test showed it to be real.
- **Cause:** the unsaved removals were made again before the log was replayed, so the replay indexed their records anew. A compacted fragment's old record then displaced its copy, and a second reopening removed that too.
- **Fix:** the replay is told which records the last index had made garbage, and never indexes them. The store's invariant 2 has lost its exception.
- **Test:** `TestAFragmentStaysDeletedWhenTheIndexIsReopenedBeforeItsWriteWasSaved` and `TestAReopeningThatFailsCostsNoCompactedFragment` in internal/node/store/recover_test.go.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, traced one reopening after another, crashes and compactions, and found nothing.
- **Rejected:** to make the removals again after the replay. That would drop both copies of a compacted fragment at the first reopening.
