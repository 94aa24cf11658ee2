# A fast clock reversed two overwrites

**Fixed.** With one gateway 3 s ahead, a restore made the earlier of two acknowledged writes current.

- **How it showed:** the second began a second after the first was acknowledged.
- **Cause:** versions were ordered by the times in their stripes' ids.
- **Fix:** they are ordered by the revisions in their [verdicts](verdicts.md). Times count only where a group went back and used revisions twice, and then only if they are 15 s apart.
- **Test:** `TestARestoreOrdersOverwritesWhateverTheClocksSay` in test/replay_test.go.
- **Cost:** that of the [verdicts](verdicts.md).
- **Tried to break it:** a second engineer, who wrote none of it, read the replay and ran fourteen random runs of writes, deletes and losses against it. [What that found](bug-restore-picks-wrong-write.md) is mended.
