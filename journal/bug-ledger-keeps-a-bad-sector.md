# A ledger with a bad sector stayed in service, and a damaged one had no room to reload

**Fixed.** A ledger failed the same lookups and every checkpoint, while its probes passed. When a write met the sector it ended, and opened the same store again. And a damaged store that took over half of its disk could never be replaced.

- **Found by:** a reading of what regrow assumes of Pebble, and of `replace`. Both were then reproduced in the package.
- **Cause:** Pebble reports a wrong checksum, but gives `EIO` only to the reader. The checkpoint was loaded beside the old store, which stayed until then.
- **Fix:** any failed read stops the database, and `EIO` counts as damage, so the ledger reloads from the archive. If the load runs out of room, the old store and log are condemned and deleted, and the next try has their room.
- **Cost:** one unreadable sector now costs a reload. A ledger without room for two stores has none while it loads.
- **Tests:** `TestASectorThatCannotBeReadIsDamage` in `ledger/lsm`, and `TestALedgerWithABadSectorReloadsItsStore` and `TestADamagedLedgerReloadsWithNoRoomForTwoStores` in `ledger`.
