# A backup of a lost history can hide a change from a clock that is behind

**Open.** A catalog group goes back within seconds of a backup, unnoticed, and at once takes a change from a gateway whose clock is behind. If it is then erased and filled from that backup, the change is undone. An object is then in `regrow-set-aside`.

- **Found by:** the author, as what is left of [a wider bug](bug-backup-of-lost-history.md).
- **Cause:** the change has a lower revision than the backup, and an earlier date too.
- **Fix to try:** take a backup to lack all that is dated up to 10 s before it. That changes how every restore treats its backup's last seconds, and was too late to test. Or have the backup name the group's last verdict, which is a new format.
- **Until then:** merge into a group that has gone back, as the guide says, and do not erase it.
- **Test:** `TestABackupOfALostHistoryHidesNoChangeFromAClockThatIsBehind` in test/bug_slow_clock_behind_a_backup_test.go, marked as expected to fail.
