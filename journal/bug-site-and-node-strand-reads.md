# One more dead node kept a deposit from being made

**Fixed.** With `copies_up_to: 0`, one of three sites and one more node stopped under load. Listings and the keys that were being written got 503 until either returned.

- **Found by:** testing the fix of [a read change that was undone](bug-a-read-change-is-undone.md) on real processes. 0.2.0 does not have it.
- **Cause:** A deposit needed every holder in two sites, and that node was in every volume.
- **Fix:** It needs the holders that are not down, if they are enough to read it and lie in two sites.
- **Cost:** None.
- **Test:** `TestAChangeThatWasUnderWayWhenOneOfThreeSitesStoppedIsShownAndStays` in `test/sim/ledger`.
