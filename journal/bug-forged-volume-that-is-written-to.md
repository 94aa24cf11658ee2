# A forged volume that was written to misled a restore

**Fixed.** A thief with a healer's certificate could forge which nodes hold a volume, keep repair from running until clients had written to those nodes, and then fence the catalog. A restore then dropped the volume's earlier objects.

- **Found by:** the author, by reading, while narrowing [the fix for the plain case](bug-restore-believes-forged-volume.md).
- **Cause:** any healer could move every site's slots. And the restore took it for a delete that the named holders lacked a stripe, although other nodes had all of it. Just so does an honest volume look whose replaced holders have come back.
- **Fix, at the door:** the embedded etcd [accepts a move only from its own site](bug-healer-lifts-fence.md). The other sites can decode without that one.
- **Fix, in the restore:** a stripe that is whole on former holders is left to the verdicts. If it is so young that no verdict since can have been freed, it counts as present unless one has released it. If it is older, it makes no new object, but its record stands unless a verdict has replaced it. The healers then find the fragments.
- **Failed attempts:** to stop the restore in both cases. Testers met that in honest clusters, and `--group map`, which it advised, brought deleted objects back.
  Then, to count every young stripe as present. No key was wrong, but an existing test saw 28 deleted objects turn up in `regrow-set-aside`.
- **Tried to break it:** a second tester replaced three of four holders in each site, deleted half of the objects, and restored with the old nodes running. None came back or gave 503. By reading, a freed original on those nodes could have beaten its recoded copy while a site was out. It now counts as the least whole.
- **What remains:** if the records are older than the verdicts that the nodes keep, absence from the holders is the only sign of a delete, and is still believed. To keep those records would give 503 for deleted keys. Only the door protects that case, and a user's own etcd has none: a healer can delete the records themselves there.
- **Test:** `TestARestoreGivesUpNoObjectOfAForgedVolumeThatWasWrittenTo` and `TestObjectsThatOnlyFormerHoldersHaveOutlastARestore` in test/sim/restore, both with the door open. `TestAHealerChangesOnlyWhatConcernsItsSite` tries the door.
- **Cost:** a restore reads the young, deleted objects that returning nodes still have whole.
