# A forged volume's record made a restore drop stored objects

**Fixed.** A thief with one healer's certificate could fence a catalog group, and rewrite which nodes or sites have some volumes. The restore that the status then asked for dropped those volumes' objects, write-once ones too, and reported no doubt.

- **How it showed:** 31 of 31 objects in the forged volumes gave `NoSuchKey`, and the status was healthy.
- **Found by:** a tester of the operator's tools, on real processes.
- **Cause:** the nodes that a sound map names are witnesses, and a stripe that witnesses lack was freed. The restore ignored that other nodes had all of it.
- **Fix:** a stripe does not count as freed if most of its positions have it, enough to decode it, on their holders or on other nodes in the place of holders that have nothing of the volume, nor if most holders have it in another shape than the record's. And a record makes no witnesses if two sites have its slots in the wrong site.
  If such an object has a record, and no verdict explains it, the restore stops, and advises `--group map`. That lays the volumes out from the nodes, and now takes their sites from most of the slots too.
- **Weighed and dropped:** to take such a stripe for present. Nodes from which a volume was moved keep what has been deleted since, which would then come back.
- **What remains:** by reading, `--group map` keeps a forged shape. The restore then stops again, and the map has to be erased and restored.
  If the catalog has really lost changes too, those could still be hidden, which was [mended next](bug-forged-volume-hides-lost-time.md).
- **Tried to break it:** a second tester, on real processes, found that the first fix stopped an honest restore once most of a volume's former holders had come back, with verdicts and objects that had been freed since. Only what a record or a verdict names now stops it, and only against holders that have nothing. A third tester met the same after aborted uploads. That left [another bug](bug-forged-volume-that-is-written-to.md).
  A fourth ran both honest cases once more on the narrowed fix. Both restores went through, no object was missing, and no deleted one came back.
- **Test:** `TestFormerHoldersOfWhatWasFreedStopNoRestore` and `TestARestoreGivesUpNoObjectOnAForgedVolumesWord` in test/forged_restore_test.go.
- **Cost:** a restore stops if most of a volume's slots have moved, their old nodes still have them, all that the volume held has been freed, and an object that the backup has was deleted since, with no verdict left to say so. Those nodes must then be stopped, as it says: with `--group map` the object would come back.
