# A restore demanded `--accept-loss` when nothing was lost

**Fixed.** An upload to a write-once bucket was aborted, one site got new disks and healed, and another went down with the map. `restore` refused to go on, and the cluster stayed closed.

- **Found by** a checked load on real processes, with restores at the limit of the tolerances. The other triggers were known from reading.
- **Cause:** repair rightly skips a dead stripe, so the healed site showed nothing of its volume. The restore took disks that were newer than the stripe for ones that hid it.
  It also counted every silent node, even one that had been rebuilt elsewhere or had never run. And it doubted a volume of copies that only one site showed, although it kept that volume.
- **Fix:** the restore goes by the [roll](bug-restore-drops-end-of-log.md). A verified disk is a witness however new it is, unless the roll has a gap for that volume in its site. A node that is not on the roll hides nothing.
  The doubt about a volume in one site is gone. Dates now decide only for disks that no roll vouches for.
- **Tests:** `TestADeadStripeThatRepairSkippedStopsNoRestore`, `TestNodesThatWereRebuiltElsewhereStopNoRestore` and `TestAVolumeThatOneSiteShowsStopsNoRestore` in test/sim/restore.
  `TestEmptyDisksThatHealersTookInAreNoWitnesses` shows that a true doubt of this kind remains.
- **Cost:** none beyond the roll's.
- **How it was attacked:** it was [read and tried with the other fixes of recovery](attacks-on-0-2-1.md#on-the-fixes).
