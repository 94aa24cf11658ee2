# A full group did not fit its own restore

**Fixed.** An erased catalog group that had been over about 77% of its quota could not be restored.

- **How it showed:** "database space exceeded" near the end, for a group at 85%.
- **Cause:** the restore gave each reference a key of its own, where the group had kept the old ones in bundles.
- **Fix:** a restore into an empty group writes references of over six hours as bundles, as pruning leaves them (`internal/meta/catalog/packing.go`).
- **Test:** `TestAnErasedGroupIsRestoredWithinTheQuotaThatHeldIt` in internal/meta/catalog/restore_test.go.
- **Cost:** the command holds one group's references in memory, compressed, so about as much as their bundles take in etcd. That was not measured at full size.
- **Tried to break it:** a second engineer, who wrote none of it, checked that no period is split between bundles, and that the floor covers them.
