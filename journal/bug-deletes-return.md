# What was deleted in the lost time came back

**Fixed.** After a restore, objects and buckets that had been deleted since the backup or the copy were back, and aborted uploads were open again.

- **How it showed:** for any delete whose space had not been freed yet.
- **Cause:** a delete left nothing on the nodes.
- **Fix:** each has one of the [verdicts](verdicts.md), which a restore replays. The deleted version is set aside, an aborted upload's parts are released, and a deleted bucket stays deleted. A verdict also counts as evidence that a missing object was deleted.
- **Test:** `TestARestoreKeepsDeletedWhatWasDeletedInTheLostTime` and `TestARestoreGivesBackWhatClientsWereTold` in test/replay_test.go.
- **Cost:** that of the [verdicts](verdicts.md).
- **Tried to break it:** a second engineer, who wrote none of it, read the replay and ran fourteen random runs of writes, deletes and losses against it. [What that found](bug-restore-picks-wrong-write.md) is mended.
