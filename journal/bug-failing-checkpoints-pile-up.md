# A ledger whose checkpoints kept failing kept the job, and piled pieces up

**Fixed.** The log was never pruned, and each try left more pieces on the nodes.

- **How it showed:** in tests with a storage that refuses one ledger's pieces, and with twenty tries that fail at their end.
- **Found by:** a review of the log's mechanisms, by reading.
- **Cause:** a ledger told its peers only of failures to merge or prune. And a try knew only the pieces of the last whole checkpoint.
- **Fix:** a ledger whose checkpoint fails leaves the job to the next for three minutes. Its next try uses the pieces of the last, and deletes those that it does not need.
- **Tests:** `TestTheNextLedgerStoresTheCheckpointIfTheFirstCannot` and `TestCheckpointsThatKeepFailingPileNoPiecesUp`.
- **Cost:** two ledgers may store a checkpoint at once.
- **Left:** the pieces of a try whose process has ended stay until two later checkpoints are whole. No list tells them from those of one that is under way.
