# A forged move erased a lost object that lacked a copy

**Fixed.** It took three things: the catalog had lost an object's record, a site had lost a quarter of its fragments (one copy of three), and a thief with a healer's certificate forged a tombstone and a move.
That site then dropped its other fragments at once. With the thief's own it counted as two sites that had freed the stripe, so the others could quarantine it with no warning.

- **Found by:** The author of [an earlier fix](bug-tombstone-skips-quarantine.md), by reading. Then shown in virtual time.
- **Cause:** A former holder handed over a dead stripe only if over three quarters of the site's positions had it. Fewer could have missed a delete, and nothing told the two apart.
- **Failed attempt:** To count most positions [fixed this](bug-forged-moves-hide-lost-objects.md), and [made honest clusters warn and stop erasing](bug-missed-deletes-look-lost.md), so it was taken back.
- **Fix:** Most positions count again, and the leader searches the log of releases, which no healer can write, for a dead stripe that has them only with former holders.
  - If the log names it, it goes with the former slots.
  - If not, and the other sites have it too, it is handed to the holders and raises the warning.
  - If two other sites have freed it, it waits out the quarantine on the former holders, with no warning. While they do not say, the former slots stay.
- **Test:** `TestAForgedMoveErasesNoLostObjectThatLacksAFragment`, unchanged, and `TestADeleteThatMostHoldersOfOneSiteMissedLongAgoWaitsQuietlyInQuarantine`, in test/reclaim_test.go.
- **Run again:** The testers' three scripts of honest clusters, on real processes: holders that return in three sites, a node that returns after many drains, and drains under deletes in all sites (twice). None raised a warning, and the drains ended.
  They left 12 to 66 of 1,200 deleted stripes in a site's quarantine, on a busy machine. One run without the fix left 7 to 14. Some were on most holders in three sites, and only the log kept those from raising the warning.
- **Tried to break it:** A second tester forged nothing, and ran honest clusters on real processes, once each. 8 of 14 nodes in every site were drained three times while 1,800 objects were deleted, with the status read twice a second. No warning came, where the build before the fix raised one. 12 to 54 deleted stripes stayed in each site's quarantine. With two sites on 0.1.0, such a drain of one site ended and emptied its disks.
  By reading, the log can name a stripe that is still in use: one that packs a used part with an unused or replaced one. If the catalog loses that object within a day, a forged move could have that stripe dropped at once.
- **Cost:** A search reads up to a day's log of the stripes' groups, from the site's own members. It is made once for such stripes, and once for each 8,000 that enter the quarantine as whole.
  If most holders of a volume in one site return after more than a day, their former slots stay for `grace_period`. If they do so in three sites, there is [a false warning](bug-long-missed-deletes.md), which used to take nearly all of them. That is the lesser bug.
  A write whose gateway died with most of its fragments stored in three sites raises the warning also if repair has buried it. A write that its gateway gave up within the last day raises none, even if it had been committed and the catalog then lost it.
- **Limit:** A site that has kept half of a dead stripe's fragments or fewer takes it for a leftover, as it does with no thief.
