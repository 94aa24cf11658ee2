# The status may not name a lost small object from before a backup

**Fixed.** If a small object from before a loaded backup or an accepted loss loses both its record and its reference, the status names it only once the others have left its stripe. Its bytes are kept until then.

- **Found by:** working out the limits of [an earlier fix](bug-lost-object-in-a-pack-is-unnamed.md).
- **Cause:** a backup has no vacancies. So in an older stripe, a run with no record, reference or vacancy is most likely of an object that was deleted.
- **Test:** `TestASmallObjectFromABackupNeedsNoReferenceToBeNamed` in internal/catalog.
- **Attempt:** naming every such run passes that test. But `TestALossAfterABackupLooksLikeADeleteBeforeIt` shows that a delete before the backup leaves the same rows. So the status would call each of those objects lost, and ask for it to be brought back.
- **Fix:** [backups of format 3](backup-is-a-copy.md) have the vacancies, and so has the catalog before an accepted loss. Each loss now records which stripes it concerns: those from six hours before the last change that it kept, up to the present. Older ones are judged as if there had been no loss. An object that follows a later pack leaves a vacancy, as packing does.
- **Not covered:** stripes from that period, and all from before a backup of 0.2 or a migration. What became of their runs is among what was lost, so no rule could tell.
- **Ruled out by reading:** the load could write a vacancy for each run that the backup has no record of. But a vacancy says that the run was given up, so `group.vacant` frees its stripe without the quarantine.
  An object whose record was lost before the backup, or whose commit came after it, would then be erased where today it is kept.
