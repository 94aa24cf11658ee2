# Deletes that nearly all holders missed look like lost objects

**Open.** If over three quarters of a volume's holders in each of three sites are off and rebuilt, miss a delete, and return after the healers have restarted, the status names the deleted objects as lost. Nothing is lost, and `regrow reclaim resume` ends the warning.

- **Found by:** The author of [the fix for fewer holders](bug-missed-deletes-look-lost.md), by reading. Then shown in virtual time.
- **Cause:** A stripe with a tombstone that three sites have in every position, on former holders, is just what a [forged move](bug-forged-moves-hide-lost-objects.md) leaves of an object that the catalog has lost.
- **Why it is open:** To keep quiet here would let a thief hide every such object. To tell the two apart takes the same record as [the opposite bug](bug-forged-move-erases-thinned-object.md) needs.
- **Test:** `TestDeletesThatAllHoldersMissedInManySitesDoNotLookLost` in test/bug_all_holders_missed_deletes_test.go, which is expected to fail.
