# A backup of a lost history hid the changes after the rollback

**Fixed.** A catalog group went back to before its last backup, and took changes until that was noticed. If it was then erased and filled from that backup, those changes were undone: acknowledged objects were set aside, and deleted ones came back.

- **Found by:** the author, by reading, while mending [a neighbour](bug-crowded-delete-loses-to-lost-put.md). A merge into the group, which is what the guide advises, was not affected.
- **Cause:** the restore took a backup to have every change up to its revision. After a rollback, the group uses those revisions again.
- **Fix:** a backup also lacks every change of its era that is dated after it began. If it has one all the same, the verdict only says what the record does.
- **What remains:** a gateway whose clock is behind dates a change before the backup, if the group goes back and serves again within those few seconds of it. That was [mended later](bug-slow-clock-behind-a-backup.md).
- **Test:** `TestABackupOfALostHistoryHidesNoLaterChange` in test/rollback_test.go.
- **Tried to break it:** a second tester restored on real processes with one gateway 10 minutes ahead and two killed under load. Every PUT was kept. The test fails without the fix.
- **Cost:** none.
