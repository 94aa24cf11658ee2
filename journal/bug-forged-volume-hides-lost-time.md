# A forged volume's record can hide the lost time from a restore

**Open.** If a catalog group has really lost changes, and a thief with a healer's certificate forges where volumes lie, the restore can miss what those volumes hold, and report no doubt. Objects of the lost time are then left out, and its deletes are undone. What the group or the backup has [is kept](bug-restore-believes-forged-volume.md).

- **Found by:** a tester of that fix, by reading.
- **Cause:** a stripe that only other nodes than the map's have raises a doubt if a record or a verdict names it. Here no record does, and the verdicts are hidden too.
- **Failed attempt:** to have a doubt about every such stripe. That stopped honest restores, since nodes that were replaced come back with what has been freed since.
- **Fix to try:** have a doubt about such a stripe of verdicts if it is later than the nodes [have freed](bug-delete-outlasts-a-later-put.md), and about a volume with most of its slots in the wrong sites. It was found too late to test that against disks of an earlier cluster.
- **Until then:** after a theft, restore with `--group map`, which goes by the nodes. What was left out stays in quarantine for the grace period.
- **Test:** `TestAForgedVolumeHidesNothingFromARestoreOfAnErasedCatalog` in test/bug_forged_volume_hides_lost_time_test.go, marked as expected to fail.
