# The status may not name a lost small object from before a backup

**Open.** If a small object from before a loaded backup or an accepted loss loses both its record and its reference, the status names it only once the others have left its stripe. Its bytes are kept until then.

- **Found by:** working out the limits of [an earlier fix](bug-lost-object-in-a-pack-is-unnamed.md).
- **Cause:** a backup has no vacancies. So in an older stripe, a run with no record, reference or vacancy is most likely of an object that was deleted.
- **Test:** `TestASmallObjectFromABackupNeedsNoReferenceToBeNamed` in meta/catalog.
- **Attempt:** naming every such run passes that test. But `TestALossAfterABackupLooksLikeADeleteBeforeIt` shows that a delete before the backup leaves the same rows. So the status would call each of those objects lost, and ask for it to be brought back.
- **What a fix needs:** vacancies in the backup, which [those of format 3](backup-is-a-copy.md) have. But one date in the catalog says both since when it has all marks and since when it has all vacancies, and a load must move that to the present, since later deletes were given up.
  So a fix also needs a second date. Even then, a stripe whose objects have followed a later pack lacks vacancies for them. Earlier backups would gain nothing.
- **Ruled out by reading:** the load could write a vacancy for each run that the backup has no record of. But a vacancy says that the run was given up, so `group.vacant` frees its stripe without the quarantine.
  An object whose record was lost before the backup, or whose commit came after it, would then be erased where today it is kept.
