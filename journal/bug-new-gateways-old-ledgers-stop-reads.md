# In mid-upgrade, the loss of one of three sites stopped every read

**Fixed.** With gateways of 0.2.1 and ledgers of 0.2.0, every GET and listing got 503 while the log could not be stored.

- **Found by:** testing the fix of [a read change that was undone](bug-a-read-change-is-undone.md) on real processes. 0.2.0 does not have it.
- **Cause:** The new gateways no longer asked to skip the wait for the archive, and an old ledger makes a read wait for every key's changes.
- **Fix:** They go on asking until `regrow upgrade finish` has raised the cluster's format.
- **Cost:** Until then a read can still show a change that the loss of all ledgers undoes.
- **Test:** `TestAReadWaitsForTheArchiveOnlyOnceNoLedgerCanBeOld` in `internal/gateway/s3`.
