# A restore picked the wrong write

**Fixed.** After a restore, a refused or overwritten write was current, and the acknowledged one was set aside.

- **How it showed:** two writes of a key overlapped in the time that was lost. Racing clients met it in most restores.
- **Cause:** nothing on the nodes said which write had been committed, so the one that began later won.
- **Fix:** a restore replays the [verdicts](verdicts.md) that its records lack (`internal/ops/recovery/verdict.go`). A key gets what its last one says, with that `Last-Modified` and checksum.
  A write with no verdict becomes current only if it saw the state in which the key ends, since it may have been committed and read. A sound group's record changes only for a verdict that it lacks.
- **Test:** `TestARestoreKeepsTheAcknowledgedWriteCurrent`, `TestARestoreTellsAWinnerFromALoserThatHeardNothing`, `TestARestoreKeepsWhatWasReadBeforeItsVerdict` and `TestAMergeIntoASoundGroupReplaysWhatItLost` in test/replay_test.go. `TestWhatTheVerdictsRestore` has the rules.
- **Cost:** that of the [verdicts](verdicts.md). A restore waits 2.5 s before it lists, and reads the verdicts from an hour before the lost time on. A backup records each group's position.
- **Tried to break it:** a second engineer, who wrote none of it, found that a slow PUT's pruned receipt could make older verdicts beat lost ones, and that a backup's record could beat its own delete by a fast clock.
  Both are mended. Fourteen random runs of writes, deletes and losses were then exact, but for one thing: what is set aside outlasted its verdicts, which is [mended too](bug-set-aside-version-returns.md).
