# Deletes that nearly all holders had missed looked like lost objects

**Fixed**, for as long as the log has the delete. If over three quarters of a volume's holders in each of three sites were off and rebuilt, missed a delete, and returned after the healers had restarted, the status named the deleted objects as lost.

- **Found by:** The author of [the fix for fewer holders](bug-missed-deletes-look-lost.md), by reading. Then shown in virtual time.
- **Cause:** A stripe with a tombstone that three sites have in every position, on former holders, is just what a [forged move](bug-forged-moves-hide-lost-objects.md) leaves of an object that the catalog has lost. Only the old leaders remembered the delete.
- **Fix:** The leader [searches the log](bug-forged-move-erases-thinned-object.md) before it hands such a stripe over, and before any stripe counts as whole in the quarantine.
- **Test:** `TestDeletesThatAllHoldersMissedInManySitesDoNotLookLost` in test/reclaim_test.go, unchanged.
- **Tried to break it:** Once, on real processes, two of three holders in three sites missed 1,200 deletes and some aborts, and returned after the catalog had been erased and restored. No warning came, nothing came back, and up to 723 stripes went into a site's quarantine. All three holders were not tried.
- **Cost:** That of the search.
- **What remains:** Holders that return after more than a day were [another bug](bug-long-missed-deletes.md).
