# A torn PUT displaced an acknowledged one in a restore

**Fixed.** A PUT was cut short when three of four sites had it. A restore made it current, and set the acknowledged version aside. The loss of one more site then gave 503 for the key, or 404 if the restore was run again.

- **Found by:** looking for the cause of [a loss in a random history](random-histories.md).
- **Cause:** a write with no verdict may have been committed and read, so a restore lets it follow the version that it saw. It asked only whether the write could be decoded. But no gateway commits a write before every node has it.
- **First fix:** a write that two known holders lack displaces no version that can be read. A new test then showed the same 503 if the site that lacked it was off during the restore.
- **Fix:** what is seen of the write must also survive the loss of any one site, unless the earlier version is already being freed. A write that is old enough for its verdict to have been freed is exempt, since it may have been acknowledged and lost fragments since.
- **Tried to break it:** a second reader found the same fault in the parts of an upload, which went by date alone. The completion then got `InvalidPart`. A torn part now displaces no whole one.
  Parts have no verdict of their own, so silence cannot count against one: with a site out, it would count against those that were acknowledged too.
- **Weighed and dropped:** to demand every fragment. One dead node would then take back a PUT that readers had seen. And to stop the restore: it must work with a site out.
- **Cost:** if a site is out during a restore, a PUT that was committed and read, and never acknowledged, is set aside in favour of the acknowledged one. The disks that answer look the same in both cases.
  A torn write that lacks only a few silent nodes still follows, and is short of those fragments until repair has seen it.
- **Test:** `TestATornWriteDoesNotDisplaceAnAcknowledgedOne`, `TestATornPartDisplacesNoAcknowledgedPart`, `TestATornWriteDisplacesNothingWhileTheNodesThatLackItAreSilent` and `TestAWholeWriteWithNoVerdictFollowsAlthoughANodeIsSilent` in test/sim/restore.
