# Read-only disks in one of three sites stopped listings everywhere

**Fixed.** Listings, and reads of the keys that were being changed, got 503 for as long as the fault lasted. Killing those nodes ended it. No answer was wrong.

- **Found by:** a soak on real processes. With 12 nodes a site and `copies_up_to: 0`, one disk was enough.
- **Cause:** No segment could be stored, so readers waited for a [deposit](bug-a-read-change-is-undone.md). The gateway refused that while three sites answered, and would have waited for every holder that was not down.
- **Fix:** A deposit is made when a site cannot take the log, and leaves out the holders that take no more of it, whether read-only or full.
- **First attempt:** It also made deposits when every site was too full for the log. `TestDeletesGoOnWhenTheirLogOutgrowsAFullArchivesRoom` then failed, with repairs of the log waiting for room. Full disks now count only while two sites have room.
- **Test:** `TestAChangeThatWasUnderWayWhenOneOfThreeSitesTurnedReadOnlyIsShownAndStays` in test/sim/ledger. It then erases all ledgers, and the change stays. Full disks were not tried.
- **Cost:** None.
