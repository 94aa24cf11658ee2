# A restore took what it did not see for deleted

**Fixed.** With two sites' nodes on empty folders, a merge deleted the record of every object and exited 0.

- **How it showed:** `restore --group` on a sound group: 20 of 20 records deleted, with no doubt raised. With no records at all, every stripe was left to be freed as a failed write.
- **Cause:** a stripe that could not be decoded counted as deleted, unless a node was silent. An empty disk answers.
- **Fix:** only *witnesses* show a delete (`internal/ops/recovery/evidence.go`). A witness is a holder that the map or the backup has in that position, with no repair under way, on the disk that
  it has now; or one that holds exactly what most of the volume's holders do. A record goes only if two witnesses lack its stripe. Otherwise the restore changes nothing and says why.
  A sound group loses no record, even with `--accept-loss`: the report counts such objects as damaged.
- **Test:** `TestAMergeStopsIfMostObjectsAreOnNoNode`, `TestARestoreDoesNotFreeWhatEmptyDisksLack` and `TestASoundGroupKeepsTheRecordsOfLostObjects` in test/evidence_test.go. `TestOnlyWitnessesShowThatAStripeWasFreed` has the rule.
- **Cost:** a node's census answer and a backup's header each gain a field, for disks. A restore stops in more cases. One is a lost map with a backup of 0.1.0, which names no disks,
  if every stripe of some volume has been freed since. Another is a catalog that is lost just after the map was restored, when nodes return with fragments that were freed without them.
  Those take `--accept-loss`.
- **Tried to break it:** a second engineer, who wrote none of it, found two holes, and both are mended. Nodes that had handed their slots on since the backup passed for witnesses
  (`TestFormerHoldersAreNoWitnesses`). And empty disks that the healers had taken in no longer raised a doubt (`TestEmptyDisksThatHealersTookInAreNoWitnesses`).
- **A bug that the fix caused:** `TestWhatEachReleaseStoredIsRead` then failed now and then. With a backup of 0.1.0 nobody is a witness, so a deleted object that was half freed raised a doubt.
  A stripe that a log has released no longer does (`TestAHalfFreedStripeThatTheBackupHasReleasedStopsNoRestore`).
- **Changed test:** `TestAWriteThatWasCutShortIsNotInDoubt` demanded a doubt when a record names a stripe that silent nodes might complete. It now demands a doubt or that the record stays.
  In `TestAStripeThatSilentNodesMightCompleteIsInDoubt` the nodes that answer now hold older stripes, since without any they too raise a doubt.
