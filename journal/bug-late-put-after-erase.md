# A PUT that was given up brought an erased object back

**Fixed.** In a bucket with versioning, a PUT whose client had gone could land after a later write and its erasure.

- **How it showed:** A site was cut off for 3 s. Clients repeated their PUTs elsewhere, erased them with `?versionId=null` and read 404. Then 2 of 35 were back.
- **Found by:** checking the promises on real processes.
- **Cause:** `addVersion` asked only that the key had no record, which was true again. Erasing marks the key's cell, but only writes without versioning compared it.
- **Fix:** `addVersion` compares the cell too, unless the key has a current object and the new id is fresh: then each erasure that matters rewrites that record. A delete that finds nothing marks the cell only while it still finds nothing. Before, a write could land between its read and its mark, also in a nearly full catalog.
- **The same elsewhere:** Three deletes by id answered 204 with no mark: by a key limited to a prefix, with `If-Match`, and in a bucket without versioning. A search for lost objects could have brought such a version back. All now mark the cell.
- **Tests:** `TestAChangeThatWasGivenUpUndoesNoLaterOne` in internal/meta/catalog, with `TestADeleteThatFindsNothingRemovesWhatLandsBeforeItsAnswer`; `TestEveryDeleteOfAVersionThatIsNotFoundLeavesAMark` in internal/gateway/s3.
- **Cost:** One more comparison in such a commit, and one small write for each of those deletes.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
