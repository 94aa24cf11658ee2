# A forged volume's record hid the lost time from a restore

**Fixed.** If a catalog group had really lost changes, and a thief with a healer's certificate forged where volumes lie, the restore missed what those volumes held, and reported no doubt. Objects of the lost time were left out, and its deletes were undone.

- **Found by:** a tester of [the fix for objects that have a record](bug-restore-believes-forged-volume.md), on real processes: 10 of 10 objects and 3 of 3 deletes.
- **Cause:** a stripe that only other nodes than the map's have raised a doubt if a record or a verdict named it. Here no record did, and the verdicts were hidden too.
- **Failed attempt:** to have a doubt about every such stripe. That stopped honest restores, since nodes that were replaced come back with what has been freed since.
- **Fix:** the restore stops for such a stripe of verdicts, unless half of the sites [have freed so far](bug-delete-outlasts-a-later-put.md). It also stops for a volume with half of its slots in the wrong sites. It advises `--group map`.
- **What remains:** by reading. With forged nodes, and a backup that is older than the verdicts, an object that neither of those names is still left out. It stays in quarantine for the grace period. So after a theft, always restore with `--group map`.
- **Test:** `TestAForgedVolumeHidesNothingFromARestoreOfAnErasedCatalog` in test/forged_restore_test.go.
- **Tried to break it:** that tester ran both forgeries again, and the restore stopped for each. Honest restores with returned nodes went through.
- **Cost:** disks of an earlier cluster in half of a volume's places stop a restore, until they are off.
