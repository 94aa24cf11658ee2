# A restore of the map disowned the fragments of a site that was off

**Fixed.** If the cluster map was restored while a site's nodes were off, and no backup had their volumes, the site's fragments were rebuilt over the links when it returned, although it still had them. Nothing was lost, but until then those objects had a margin of 2.

- **How it showed:** site d returned with all its disks after `restore --no-backup`. Its fragments were called unreferenced, and all 40 objects were degraded. When a second site was then erased, every object could still be read, and the cluster healed.
- **Found by:** a tester of the operator's tools. A second tester repeated it.
- **Cause:** only the map and the nodes know who has which slot. With neither, the restore named any node of the site. Healers rebuild what that node lacks, and [copy from another holder](../docs/repair.md) only what cannot be rebuilt.
- **Fix:** the restore marks a position as a **guess** if no node shows its slot and its site has silent nodes. When a node comes with that slot, its healer gives it the position, and then compares it with its peers as after any restart.
  A job that would fill guessed positions over the links waits while a node that has not shown its slots is absent, as it would for an absent holder: until that node is dead, and only with a margin of 2 or more.
- **What a stolen node gains:** a guess ends with the first claim or the first repair of its position. So a node can claim a slot only after a restore, in its own site, and in a volume of which it has no other.
  It is then a holder that lies, as it could be by being any repair's target. If two nodes claim one slot at once, neither gets it. A copy that comes too late is quarantined as before, and nothing is erased on a guess.
- **Weighed and dropped:** to copy from any node that has the slot, before rebuilding. One node could then have its junk taken for another's fragments. To stop the restore while a site is off, when it may be needed most.
  And to name no node at all, and have an ordinary move fill the position. A move's target is no witness, so the site's fragments would not count if another site were lost first.
- **Test:** `TestASiteThatWasOffDuringARestoreIsNotRebuilt` and `TestASiteThatReturnsSlowlyAfterARestoreGetsItsSlotsBack` in test/absent_site_test.go, `a_restore_has_guessed.txt` in internal/healer/core, and `TestAGuessEndsWithOneClaimOrOneRepair` in internal/cluster/volume.
- **Tried to break it:** A second tester restored the map on real processes under writes and deletes, in three runs: twice while a site came back slowly and its healers were killed; with former holders returning first; and with a paused node in each site and repair paused. Another site was erased just after each. No key was wrong or lost. Both tests in test/ fail without the fix. By reading, a healer of 0.1.0 ends no guess, so one can outlast its repair; that was not run.
- **Cost:** a guess is stored in the volume's record as a former holder with no node, which 0.1.0 ignores. After a restore, a site that has lost its disks and has a silent node waits up to `dead_after` before it is rebuilt.
  Nodes that count as dead are not waited for. If those return one by one, repair begins on the first, and is called off for each slot that turns up, just as with a map that was never lost.
- **Again, on ledgers:** the first test failed in half of its runs. The ledgers wrote a segment to a restored volume before the site's new leader had polled its nodes. The stand-ins then had slots too, and contested the true holders' claims.
  A client's write could have done the same to a full volume. Now a volume with a guess takes no writes (`TestOtherVolumesTakeTheWritesOfThoseWithStandIns`). Our first guess, that the healer had missed the claims, was wrong.
