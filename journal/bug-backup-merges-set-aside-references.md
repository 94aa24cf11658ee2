# A loaded backup gave two objects one reference

**Fixed.** If a live object and one in `regrow-set-aside` listed the same stripes, then after `migrate FILE` a delete of the second erased the first, with no grace period.

- **Found by** following a lead on real processes. A search set aside the object of an upload that a loss had opened again, and its client completed it once more.
- **Cause:** a search gives what it sets aside references of its own. The backup's loader gave every object plain ones, and the later row replaced the earlier.
- **Fix:** the loader gives them references of their own too (`Entry.LoadedRows`).
- **Left:** a catalog that 0.2.0 loaded from such a backup is not mended. Upload those live objects again before you delete what was set aside.
- **Test:** `TestABackupKeepsAnObjectApartFromItsCopyThatWasSetAside`.
- **Cost:** 16 bytes for each such reference.
