# A ledger with a bad sector stayed in service

**Fixed.** A ledger failed the same lookups and every checkpoint, while its probes passed. When a write met the sector it ended, and opened the same store again.

- **Found by:** a reading of what regrow assumes of Pebble. It was then reproduced in the package.
- **Cause:** Pebble reports a wrong checksum, but gives `EIO` only to the reader.
- **Fix:** any failed read stops the database, and `EIO` counts as damage, so the ledger reloads from the archive.
- **Cost:** one unreadable sector now costs a reload.
- **Tests:** `TestASectorThatCannotBeReadIsDamage` in `ledger/lsm`, and `TestALedgerWithABadSectorReloadsItsStore` in `ledger`.
