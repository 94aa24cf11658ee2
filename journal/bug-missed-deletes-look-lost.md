# Deletes that former holders had missed looked like lost objects

**Fixed.** If most holders of a volume were replaced in three sites while objects were deleted, and the healers restarted, the status named those objects as lost, and the erasing stopped. No release had this.

- **How it showed:** In two ways. Two of three holders were off in each site, were rebuilt, and returned after the deletes. Or most holders were drained in all sites during the deletes.
- **Found by:** A tester, on real processes, while attacking [the fix that caused the first](bug-forged-moves-hide-lost-objects.md).
- **Cause:** That fix took a stripe on most positions for whole, even if those were former holders. In a drain, a delete was carried out on the new nodes only, and the move brought it back. Only the old leader's memory explained either.
- **Fix:** Former holders' copies count only if over three quarters of the site's positions have the stripe, which for whole copies means all. And while most of a site's slots move, a delete is carried out on the old nodes too.
- **Test:** `TestDeletesThatFormerHoldersMissedInManySitesDoNotLookLost` in test/reclaim_test.go.
- **Run again:** both of the tester's cases, once each on real processes, raised no warning. The drain left up to 12 of 1,200 stripes in a site's quarantine, which batches had been copying.
- **Tried to break it:** A second tester, who had found it, drained 8 of 14 nodes in every site again, once, on real processes. There was no warning, the drains ended, and 5 to 19 of 1,200 deleted stripes waited in each site's quarantine.
  In virtual time such a drain of coded objects ended too. That tester did not run the first way again.
  Another drained 9 of 16 nodes in every site under load, once, on real processes, while 1,000 objects were deleted, one drain was cancelled and begun again, a node each was paused, hung and destroyed, and all healers were killed. The drains ended with no warning, and with the old nodes off every object was right.
- **Cost:** In such a move, a batch may find that a stripe is gone, and asks the other helpers before the catalog says that it is dead, as in any repair.
- **Later:** That line left [a false warning](bug-all-holders-missed-deletes.md) above it, and [a forged move that erased](bug-forged-move-erases-thinned-object.md) below. Most positions now count again, and the log tells which stripes were deleted, [for a day](bug-long-missed-deletes.md).
