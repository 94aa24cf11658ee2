# One function removes a version, and one amends it

**Problem.** Object Lock must be able to refuse every removal of a version, and tags, retention and lifecycle must change a record without moving data. Four places removed a version, each with its own deletes: an overwrite or delete without versioning, a null version on top of another, a write that takes a buried version's id, and a delete by id. Only `relocation` edited a record, with its own code for the copy under `o`.

**Chosen.**

- `replacement.remove`, in internal/catalog/removal.go, is given the bucket and the version. It refuses, or gives the operations that delete the version's rows and release its stripes. All four places call it.
- `Catalog.amendment`, in amend.go, rereads a version in each try, hands it to an edit, and writes it back with its copy. `relocation` is now such an edit.

**What passes by them.**

- A try that overtakes others on a hot key replaces a version that it has not seen, so no rule can be asked about that one. `mayOvertake` sits beside `remove`, and must be false wherever `remove` could refuse ([Object Lock](object-lock.md)). With versioning enabled, such a try removes nothing.
- A null delete marker that is the newest version is replaced unasked. It has no data.
- A change that adds or erases the newest version rewrites its neighbour's notes on dates (`cover` and `uncover`), in the same step.

**Not chosen.** Checking the finished transaction for deletes under `v` would catch a caller that forgets the function. But an overwrite is a put like any amendment, so it would have to decode every value. A test checks instead that only removal.go releases a version's stripes.

**Found on the way.** Without versioning, an overwrite takes the row of the version that it replaces. `relocation` noticed that only because the stripes differed. An amendment compares the date and the MD5 too, or tags could land on a later object.

**Tests:** doors_test.go, and the model of versions, which is unchanged. **Cost:** none in calls or bytes.
