# A later import undid deletes, and missed locks, tags and versions

**Fixed.** With exit 0 and no key named, a second run brought back deleted objects and versions, and deleted an undeleted one again. It missed a hold, a longer retention and a change of tags at the source, so that the held version could be erased. It also skipped a version that had appeared below the last one copied.

- **Found by:** testers (models) on real processes, and the last by a review (a model).
- **Cause:** the newest version here stood for how far its key had come. An absent version was taken for one that was not copied yet, and a present one for one that could not change.
- **Fix:** a run compares all versions, with their tags and locks, and reports from a listing made after its last copy. The catalog records the removal of an imported version, and what the import gave each. [The design](import.md#what-clients-have-deleted) has the options.
- **Cost:** a later run makes one request to the source for each version, or three with Object Lock, where it made none. A key that is copied takes two more linearizable reads. An imported record grows by 10 to 22 bytes, and its removal leaves a row.
- **Test:** `TestAnImportUndoesNoDelete` and `TestAnImportTakesLaterTagsAndLocksAndKeepsThoseOfClients` in test/sim/s3, `TestEachVersionIsHereOrToBeCopiedOrItsKeyIsNamed` in internal/ops/importer, and `TestAnImportKeepsItsWordWithWritersOnBothSides` in test/lab/s3.
