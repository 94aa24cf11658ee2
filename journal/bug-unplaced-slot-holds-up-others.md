# A slot with nowhere to go held up the rest of its volume

**Fixed.** While one slot had no node to move to, new disks of the same volume stayed empty, and a restarted node that could not be drained never counted again.

- **How it showed:** The jobs said "no node has room", although those disks had room for their own slots.
- **Cause:** The whole job was blocked unless it had an unverified holder to compare, and emptied or leaving holders were not counted as such.
- **Fix:** Any unverified holder that answers and can be written to is worth a job, and so is a gap that is due. The job then leaves the unplaced slots out, and waits for no helper on their account.
- **Test:** `TestNewDisksAreFilledWhileADeadNodeHasNoReplacement` and `TestANodeThatCannotBeDrainedYetCatchesUpAfterARestart` in test/stuck_test.go; `TestAGapIsTriedAgainWhileADeadNodeHasNoReplacement` in internal/healer/core.
- **Cost:** None.
- Changed test: the story `a_full_disk.txt` no longer lists as rebuilt a job whose only bytes were those of the slot that it left out. Its commands are the same.
- **Tried to break it:** A second engineer, who wrote none of it, tried 12 random clusters in four profiles, each with two drains, a death, a restart, and a site that was cut off, without gateways, without healers or on empty disks, in random order under a pause. The dead node was always rebuilt, and all data read.
