# A search skipped an object whose upload was open again

**Fixed.** If an upload's completion was among the changes that a backup or `--accept-loss` gave up, `restore --lost-objects` did nothing for it, and its data was erased after the grace period.

- **Found by** a test of recovery on real processes.
- **Cause:** the search took an open upload for proof that it was never completed.
- **Fix:** that is no proof against a trace from before a loss. The search reads the parts that the upload still has, and sets the object aside with references of its own. An upload's seven idle days also begin again at a loss, or an old backup's would expire at once.
- **Tests:** `TestASearchFindsAnObjectWhoseUploadIsOpenAgain` in test/sim/replay, and `TestAnUploadIsNotIdleBeforeALoss`.
- **Cost:** a completion that had failed before the loss is set aside too. A client that aborts the upload before the search still has its parts erased.
