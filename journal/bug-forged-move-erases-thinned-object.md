# A forged move erases a lost object that lacks a copy

**Open.** It takes three things: the catalog has lost an object's record, a site has lost a quarter of its fragments (one copy of three), and a thief with a healer's certificate forges a tombstone and a move.
That site then drops its other fragments at once. With the thief's own it counts as two sites that have freed the stripe, so the others may quarantine it with no warning.

- **Found by:** The author of [an earlier fix](bug-tombstone-skips-quarantine.md), by reading. Then shown in virtual time.
- **Cause:** A former holder hands over a dead stripe only if over three quarters of the site's positions have it.
- **Attempt:** To count most positions [fixed this](bug-forged-moves-hide-lost-objects.md), and [made honest clusters warn and stop erasing](bug-missed-deletes-look-lost.md). That needs no thief, so it was taken back.
- **Why it is open:** Two former holders with a stripe that the holders lack are also what a missed delete leaves. Only the log of deletes tells the two apart. It is kept for a day and is not sorted by stripe, and a node may be off for longer.
  A fix needs a lasting record of each delete that no healer can write. That was not attempted.
- **Test:** `TestAForgedMoveErasesNoLostObjectThatLacksAFragment` in test/bug_forged_move_erases_thinned_object_test.go, which is expected to fail.
