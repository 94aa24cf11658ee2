# A resume after a restore was undone

**Fixed.** `repair resume`, `drain --cancel` and `maintenance --end` were undone, if they came after a restore of the map and before the ledgers answered.

- **Found by** a test of the operator's tools on real processes, which attacked [the fix that keeps pauses](bug-restore-forgets-pauses-and-maintenance.md).
- **Cause:** the ledgers' copy of the settings is put back wherever the map has not been written since the restore. Lifting a setting deletes its record, and so left no trace.
- **Fix:** it leaves a mark, which nobody watches, and what is marked is not put back. Windows of maintenance are joined by name, so a new one no longer costs the old ones.
- **Not chosen:** a record that says "false". Every reader of the drains, those of 0.2.0 too, would have to expect one.
- **Test:** `TestWhatIsLiftedAfterARestoreIsNotPutBack` in meta/clustermap.
- **Cost:** one small key for each setting that was ever lifted. A command now changes 60 records in a transaction, where it changed 120.
