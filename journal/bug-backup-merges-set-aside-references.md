# A loaded backup gave two objects one reference

**Fixed.** If a live object and one in `regrow-set-aside` listed the same stripes, then after `migrate FILE` a delete of the second erased the first, with no grace period.

- **Found by** following a lead on real processes. A search set aside the object of an upload that a loss had opened again, and its client completed it once more.
- **Cause:** a search gives what it sets aside references of its own. The backup's loader gave every object plain ones, and the later row replaced the earlier.
- **Fix:** the loader gives them references of their own too (`Entry.LoadedRows`).
- **Test:** `TestABackupKeepsAnObjectApartFromItsCopyThatWasSetAside`.
- **Cost:** 16 bytes for each such reference.

## Catalogs that 0.2.0 has loaded

Those kept the shared references, and 0.3.0 mends them. Pruning goes once through what is set aside. An object there that no reference names gets its own. If it holds the plain one, its key leads to the live object or upload, which gets that back in the same step.
Until a group is done, a change to an object in `regrow-set-aside` mends that object first, since a delete would take away the only clue. The rows are of the kind that 0.2.1 writes, so this does not wait for `upgrade finish`, and protects against older healers too.

- **On real processes:** 0.2.0 loaded such a backup, and the delete of the copy erased the live object. With this code started on the same steps' disks, it stayed readable. One run each.
  The copy had to be set aside by 0.2.1, since 0.2.0's own search skips an upload that is open again.
- **Not chosen:** To ask about the other object whenever a stripe is about to be buried would cost every delete a read, for ever. To go through all references would take weeks in a large catalog.
- **What 0.3.0 left:** If the live object held the reference, and was deleted before pruning had come by, its copy in `regrow-set-aside` was erased with it. The copy's key begins with the live name, so a change of a live key now looks there first, until the group is seen to be done. That costs a gateway one local read after each start.
- **Test:** `TestObjectsThatWereLoadedWithOneReferenceEachKeepTheirStripes` in internal/catalog.
