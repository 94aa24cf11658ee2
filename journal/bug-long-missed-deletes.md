# Deletes that most holders missed long ago look like lost objects

**Fixed.** This is what happened. If most of a volume's holders in each of three sites are off and rebuilt, miss a delete, and return with their disks over a day after it, the status names the deleted objects as lost. Over 128 of them can stop the erasing. Nothing is lost, and `regrow reclaim resume` ends the warning.

- **Found by:** The author of [the fix for the first day](bug-all-holders-missed-deletes.md), by reading. Then shown in virtual time.
- **Cause:** The log of releases is kept for a day beyond `reclaim_after`. After that no record of the delete is left in the catalog.
  By reading, the few deleted stripes that a drain of most holders copies back look lost too, if the audit comes to them that late.
  A stripe that small parts of an upload share needs no day, only a new leader, since [the log proves nothing of it](bug-log-hides-lost-pack.md).
- **Why it was hard:** The nodes, the map and the catalog are then just as a [forged move](bug-forged-move-erases-thinned-object.md) leaves them for an object that the catalog has lost. A leader that kept quiet in one case would in the other, and that loses data.
  - Tombstones and the map prove nothing, since any healer can write them.
  - The delete's verdict would add a day or two. But it is freed too, a node that is off does not hold it back, and it can be found only by reading all verdicts.
  - A longer log moves the limit and does not end it, and takes the catalog's memory.
  - A lasting list of the freed stripes would be exact, but one bulk delete could swell the cluster map.
- **Fix:** When a site frees stripes that most of a volume's positions will keep, its leader records the slots whose nodes are away. No other site's healer can write that record, or make a node silent. The leader no longer tells other sites that it has kept what only those slots have.
  The stripes then wait out the grace period without a warning. An object that the catalog has really lost is still named, since repair gave it to the new holders.
- **Cost:** A few bytes for each such slot, for as long as the volume remembers its former holder.
- **Tests:** `TestADeleteThatMostHoldersOfManySitesMissedLongAgoDoesNotLookLost` and `TestALostObjectIsNamedBesideDeletesThatWereMissedLongAgo` in test/sim/gc.
