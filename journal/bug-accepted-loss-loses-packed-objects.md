# Giving up the log's end lost earlier objects that had been packed since

**Fixed.** After `restore --accept-loss`, objects from before the loss could not be read although no client had touched them, and `--lost-objects` did not mend their records.

- **Found by** a test of the new `--accept-loss` on real processes.
- **Cause:** as [with a backup](bug-backup-loses-packed-objects.md). The commit of a pack or of a recoded copy was lost, and the original had been erased.
- **Fix:** the search, which is the procedure's last step, gives such a record its latest copy. It does so only if the nodes show that the original is gone, so no readable object is touched.
- **Test:** `TestASearchGivesObjectsTheCopiesWhoseCommitsWereLost` in test/sim/replay. It packs; recoded copies and parts take the same path, and were not tried.
- **Cost:** the objects are unreadable until the search has run, which must be within the grace period.
- **Not chosen:** to mend the records in the checkpoint. Nothing dates the break, so every write's label would have to be read, while the cluster is closed.

## What was under way at the break

- **A pack.** Its runs count as given up from before its write until its commits. If the log broke in between, healers erased the pack, although the originals were gone too. Such vacancies now say that they are ahead of their write, and accepting a loss deletes them. Those of 0.2.0 do not say so. `TestAPackOutlastsTheLossOfItsCommits` shows it.
- **An upload** was open again, and its completion got 200 although its parts had been erased. Accepting a loss now drops the parts that the nodes no longer have, so the client is told to send them again. `TestAnUploadThatIsOpenAgainIsNotCompletedFromErasedParts` shows it.
- **Cost:** the restore lists the stripes of all open uploads. The search may set aside copies from a pack whose maker had died.
