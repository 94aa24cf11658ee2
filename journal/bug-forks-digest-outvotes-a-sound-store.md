# The digests of a lost fork outvoted a sound store

**Fixed.** A ledger threw its sound store away, and loaded the catalog from the nodes again.

- **How it showed:** once, on real processes. Two ledgers came back with entries that the others had gone on without, and a third logged that its store differed from theirs.
- **Found by:** reading the logs of a soak.
- **Cause:** digests were compared if their indexes were equal. A fork has other entries at the same indexes.
- **Fix:** a digest comes with the start of its entry's hash, and counts only if that is equal too. Logs that conflict are found by the consensus, as before.
- **Test:** `TestTheDigestOfAnotherHistoryDoesNotCount` in `internal/ledger`.
- **Cost:** 6 bytes in each report between ledgers. 0.2.0 sends no hash, so its digests still go by the index.
