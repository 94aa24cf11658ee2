# Giving up the log's end lost earlier objects that had been packed since

**Fixed.** After `restore --accept-loss`, objects from before the loss could not be read although no client had touched them, and `--lost-objects` did not mend their records.

- **Found by** a test of the new `--accept-loss` on real processes.
- **Cause:** as [with a backup](bug-backup-loses-packed-objects.md). The commit of a pack or of a recoded copy was lost, and the original had been erased.
- **Fix:** the search, which is the procedure's last step, gives such a record its latest copy. It does so only if the nodes show that the original is gone, so no readable object is touched.
- **Test:** `TestASearchGivesObjectsTheCopiesWhoseCommitsWereLost` in test/sim/replay. It packs; recoded copies and parts take the same path, and were not tried.
- **Cost:** the objects are unreadable until the search has run, which must be within the grace period.
- **Left, by reading:** the search passes over a pack whose runs the catalog has as given up. They are so between the start of its write and its commits, so a log that breaks just there can lose that pack's objects.
- **Not chosen:** to mend the records in the checkpoint. Nothing dates the break, so every write's label would have to be read, while the cluster is closed.
