# Nodes that were replaced can mislead a restore about a volume that was emptied

**Fixed.** This is what happened. Most of a volume's holders are replaced, all that it held is deleted, and the verdicts on that are freed, which takes days. Then the old nodes are started for a restore. If the map is restored too, the deleted objects come back.
If it is sound, and the backup is from before the deletes, the restore stops, and says to stop those nodes. That is right, and `--group map` is not.

- **Found by:** a tester of [the fix for forged volumes](bug-restore-believes-forged-volume.md), on real processes. That fix brought the stop. The return of the objects is older.
- **Cause:** the new holders have nothing of the volume, and the old ones have all of it. Only the map says which are which, and a healer's certificate can forge that.
- **Fix:** [No verdict is freed until backups cover it](backups-cover-verdicts.md), and a restore fetches such a backup if it needs one. An old write that this backup lacks is set aside. So it no longer matters which nodes are the holders.
- **Tests:** `TestFormerHoldersOfAnEmptiedVolumeMisleadNoRestore` and `TestWhatWasDeletedLongBeforeTheBackupStaysDeleted` in test/sim/restore.
