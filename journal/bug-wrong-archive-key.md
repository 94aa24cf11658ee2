# One ledger with a wrong archive key could destroy the log on the nodes

**Fixed.** A ledger that was given another cluster's `pki/archive-key` joined the others. It acknowledged changes on segments under its own key, merged the log under it, and deleted the good segments. After a loss of all ledgers, none could start.

- **Found by:** a review.
- **Cause:** a ledger that cannot read the archive may start if most of the others serve, so that reads go on while nodes are down. Nothing compared their keys.
- **Fix:** every report and fetch carries four bytes of a MAC under the key, and a ledger refuses those that differ from its own. The odd one then has no majority, so it neither starts, stores nor tidies.
  To refuse only a start after an unreadable file would have missed a new cluster, and a start while the nodes cannot be listed.
- **Tests:** `TestALedgerWithAnotherArchiveKeyStoresNothing`, `TestALedgerHearsNoneWithAnotherArchiveKey`.
