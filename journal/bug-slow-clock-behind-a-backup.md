# A backup of a lost history hid a change from a clock that is behind

**Fixed.** A catalog group went back within seconds of a backup, unnoticed, and at once took a change from a gateway whose clock was behind. When it was then erased and filled from that backup, the change was undone, and the object was in `regrow-set-aside`.

- **Found by:** the author, as what was left of [a wider bug](bug-backup-of-lost-history.md).
- **Cause:** the change had a lower revision than the backup, and an earlier date too.
- **Fix:** a backup names each group's last change that has a verdict, in the same read as its revision. Each verdict names the one before it, so the restore walks back from there. The backup lacks every change that is not on that chain, whatever its date.
- **Weighed and dropped:** to take a backup to lack all that is dated up to 10 s before it, or all that the chain does not reach. To replay a verdict that the backup has is not harmless: if a change with no verdict came next, the version that it names has been freed.
- **Tried to break it:** a second reader took the backup in the later history. The lost one's verdicts were now replayed, and one that deleted a bucket set aside what had been written to it since. Deletes of buckets had never been ordered against writes.
  One now yields to a later write of another history (`TestABucketThatALostHistoryDeletedKeepsItsLaterObjects`).
- **What remains:** the chain ends where a gateway died between its change and the verdict, and a backup of 0.1 names no verdict. Below that point the dates still decide, as before. To go wrong, that needs the gap between the fork and the backup as well as the slow clock.
  It is a limit on two histories, and is left to the catalog's planned ledger, whose log has only one.
- **Test:** `TestABackupOfALostHistoryHidesNoChangeFromAClockThatIsBehind` in test/sim/metadata, and `TestWhichVerdictsABackupLacks`.
- **Cost:** about ten bytes for each group in a backup.
