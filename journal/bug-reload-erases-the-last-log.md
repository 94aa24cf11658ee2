# A ledger erased its own log before the archive's had been replayed

**Fixed.** A ledger with a damaged store loaded a checkpoint, erased its folder, and only then met a gap in the archive. Its own log may have been the last copy of that gap.

- **How it showed:** in a test of five ledgers in one process.
- **Found by:** a review of the log's mechanisms, by reading.
- **Cause:** `replace` in `ledger/start.go` loaded only the checkpoint beside the old folder.
- **Fix:** it builds both the store and the log there, and swaps them in last. If the disk has no room for that, it erases its own first, but only while most of the other ledgers serve.
- **Test:** `TestALedgerKeepsItsFolderUntilAnotherHasLoaded`.
- **Cost:** for a while the disk also holds the log since the checkpoint.
- **Left:** the ledger does not fill the gap from the log that it has kept.
