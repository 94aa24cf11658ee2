# A restore of the map disowns the fragments of a site that is off

**Open.** If the cluster map is restored while a site's nodes are off, and no backup has their volumes, the site's fragments are rebuilt over the links when it returns, although it still has them. Nothing is lost, but until then those objects have a margin of 2.

- **How it showed:** site d returned with all its disks after `restore --no-backup`. Its fragments were called unreferenced, and all 40 objects were degraded. When a second site was then erased, every object could still be read, and the cluster healed.
- **Found by:** a tester of the operator's tools. A second tester repeated it.
- **Cause:** only the map and the nodes know who has which slot. With neither, the restore names any node of the site. Healers rebuild what that node lacks, and [copy from another holder](../docs/repair.md) only what cannot be rebuilt.
- **Until it is fixed:** start every node before you restore the map, or restore it from a recent backup.
- **Fix to try:** have the restore mark in the volume the positions whose nodes it has guessed. When a node of that site turns up with that slot, its healer swaps the position to it before any job starts, and the usual check of an unverified slot fills in the rest.
  The mark must end with the first swap, so that a stolen node cannot claim slots at other times. Nobody has tried it: it changes the map's record and the order of the healer's jobs, and was found too late to test that well.
- **Weighed and dropped:** to copy from any node that has the slot, before rebuilding. One node could then have its junk taken for another's fragments. And to stop the restore while a site is off, when it may be needed most.
- **Test:** `TestASiteThatWasOffDuringARestoreIsNotRebuilt` in test/bug_restore_disowns_absent_site_test.go, marked as expected to fail.
