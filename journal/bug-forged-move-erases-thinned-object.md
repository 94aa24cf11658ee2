# A forged move erases a lost object that lacks a copy

**Open.** It takes three things: the catalog has lost an object's record, a site has lost a quarter of its fragments (one copy of three), and a thief with a healer's certificate forges a tombstone and a move.
That site then drops its other fragments at once. With the thief's own it counts as two sites that have freed the stripe, so the others may quarantine it with no warning.

- **Found by:** The author of [an earlier fix](bug-tombstone-skips-quarantine.md), by reading. Then shown in virtual time.
- **Cause:** A former holder hands over a dead stripe only if over three quarters of the site's positions have it.
- **Attempt:** To count most positions [fixed this](bug-forged-moves-hide-lost-objects.md), and [made honest clusters warn and stop erasing](bug-missed-deletes-look-lost.md). That needs no thief, so it was taken back.
- **Why it is open:** Two former holders with a stripe that the holders lack are also what a missed delete leaves. Only the log of deletes tells the two apart. It is kept for a day and is not sorted by stripe, and a node may be off for longer.
  A warning that is always right needs a lasting record of each delete that no healer can write. Verdicts are such records, but are freed after two or three days, and a node that is off does not hold them back.
- **Fix to try:** The erasing can be stopped without telling the two apart, and with no change of format. None of this has been run.
  - A former holder that has a dead stripe which most positions have, but not nearly all, is kept for `grace_period`. Nothing is copied back, and it counts toward no warning. The leader counts that time in memory, so a new one begins it again, which errs toward keeping.
    `handOver` would report such a stripe, and `spareLastCopies` keep the slot as it does one with live stripes. Reprieves would not do, since they warn of a key that is absent.
  - A site in that state answers `kept` with an error, so that it counts as silent and not as having freed the stripe. The others then warn if all the rest but one have it, and otherwise leave it alone.
  - That costs an honest cluster a week's delay in freeing those former slots, and a drain may wait as long. If every site lacks a copy there is still no warning, so the data would stay for the period with nobody told.
- **Test:** `TestAForgedMoveErasesNoLostObjectThatLacksAFragment` in test/bug_forged_move_erases_thinned_object_test.go, which is expected to fail.
