# A full archive of tiny disks refuses deletes until its log is tidied

**Open.** With nodes of 8 MiB and keys of 960 bytes, deletes got 503 after about 400, even one of a large object.

- **Found by:** reading what [an earlier fix](bug-log-fills-a-full-archive.md) left, and then a simulation.
- **Cause:** the log can use up the room that is kept for it sooner than the next round of merges and checkpoints gives that back.
- **Test:** `TestAFullArchiveOfTinyDisksDeletesWithoutWaitingToBeTidied` in test/sim/replay, marked as expected to fail.
- **Fix:** none has been tried.
