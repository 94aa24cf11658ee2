# Nodes that were replaced can mislead a restore about a volume that was emptied

**Open.** Most of a volume's holders are replaced, all that it held is deleted, and the verdicts on that are freed, which takes days. Then the old nodes are started for a restore. If the map is restored too, the deleted objects come back.
If it is sound, and the backup is from before the deletes, the restore stops, and says to stop those nodes. That is right, and `--group map` is not.

- **Found by:** a tester of [the fix for forged volumes](bug-restore-believes-forged-volume.md), on real processes. That fix brought the stop. The return of the objects is older.
- **Cause:** the new holders have nothing of the volume, and the old ones have all of it. Only the map says which are which, and a healer's certificate can forge that.
- **Fix to try:** believe a sound map where the backup's map names the old nodes. For a lost map, the new holders would have to remember the slots that they have emptied, which is a new format.
- **Until then:** leave nodes that repair has replaced off during a restore, or start them on empty disks.
- **Test:** `TestFormerHoldersOfAnEmptiedVolumeMisleadNoRestore` in test/bug_old_nodes_outlast_deletes_test.go, marked as expected to fail.
