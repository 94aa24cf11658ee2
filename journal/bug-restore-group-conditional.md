# A merge made the loser of a race current

**Fixed.** `restore --group` on a sound group replaced an acknowledged object by a write whose condition had failed.

- **How it showed:** the loser was stored in full, and heard 503 or nothing. The merge's own pause was enough to cause that.
- **Cause:** a whole write with no record was taken for one that the group had lost, and the later one won.
- **Fix:** nothing on the nodes proves that such a write was acknowledged, so it never displaces a sound group's record, or the parts of its open uploads. It is set aside
  (`internal/ops/recovery/ended.go`). A group stays sound for this purpose if a merge into it is cut short and run again.
- **Test:** `TestAMergeKeepsTheWinnerOfAConditionalRace` and `TestAMergeIntoASoundGroupKeepsTheWinnerOfAConditionalRace` in test/sound_group_test.go.
- **Cost:** an overwrite by 0.1.0 that a rollback lost unnoticed is set aside. A later one has a [verdict](bug-restore-picks-wrong-write.md), which is proof.
- **Tried to break it:** a second engineer, who wrote none of it, read it against recoded copies, slow PUTs that renew, and a merge that is cut short, and found nothing.
