# Deletes that former holders had missed looked like lost objects

**Fixed.** If most holders of a volume were replaced in three sites while objects were deleted, and the healers restarted, the status named those objects as lost, and the erasing stopped. No release had this.

- **How it showed:** In two ways. Two of three holders were off in each site, were rebuilt, and returned after the deletes. Or most holders were drained in all sites during the deletes.
- **Found by:** A tester, on real processes, while attacking [the fix that caused the first](bug-forged-moves-hide-lost-objects.md).
- **Cause:** That fix took a stripe on most positions for whole, even if those were former holders. In a drain, a delete was carried out on the new nodes only, and the move brought it back. Only the old leader's memory explained either.
- **Fix:** Former holders' copies count only if over three quarters of the site's positions have the stripe, which for whole copies means all. And while most of a site's slots move, a delete is carried out on the old nodes too.
- **Test:** `TestDeletesThatFormerHoldersMissedInManySitesDoNotLookLost` in test/reclaim_test.go.
- **Run again:** both of the tester's cases, once each on real processes, raised no warning. The drain left up to 12 of 1,200 stripes in a site's quarantine, which batches had been copying.
- **Cost:** In such a move, a batch may find that a stripe is gone, and asks the other helpers before the catalog says that it is dead, as in any repair.
- **What remains:** By reading. If nearly all of a volume's holders in three sites miss a delete and return under new leaders, the warning is still false. `regrow reclaim resume` ends it.
