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

## Closing the rest: not built

These were worked out by reading. None erases anything today, and the search finds the objects in every case.

| option | |
|---|---|
| Name every run in doubt | A loss on a busy cluster always has packs under way, and drops their vacancies. Their objects live on at their originals, and up to a thousand a pack would be called lost. After a backup of 0.2, every deleted object would. |
| Judge unpacked stripes as if there had been no loss | Most objects of the period are in packs by then. And a search that finds an object both unpacked and packed leaves one run unaccounted. |
| Begin the period at the oldest pack under way | It shortens the six hours, but all from the last kept change to the load remains. |
| Keep the vacancies of packs below the floor | It needs no clock. But a backup's load has raised the floor to the present before `Outdated` runs, so done simply it would have packs erased whose commits were lost. |

**A fix needs the doubt recorded for each run, in a row that excuses it and frees nothing.** That is a new stored format.

1. `Outdated` trades each vacancy that it drops for such a row.
2. The first pass of `references` after a loss reads the labels of the period's short stripes. It excuses a run whose object is recorded elsewhere, and after a backup of 0.2 every run without an owner. It then deletes the period.
3. `shortOfOwners` and `lostIn` count those rows. `vacant`, `Vacated` and packing must not, nor may a gateway of 0.2, so they need a key space of their own.
4. A search deletes the row of a run that it gives a record, and `forgetVacancies` those of a dead stripe.

Records that vanish before that pass, in a catalog from 0.2, would still look like deletes.

**The first step would also end a false warning.** `Outdated` drops such vacancies at any age, but the period covers six hours. So if a packer died earlier, a loss has the status name the objects that it had not moved, although they are readable. A trial on a catalog in memory named none before the loss, and one after.
