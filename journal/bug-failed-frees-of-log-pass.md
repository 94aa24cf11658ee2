# Files of the log that the nodes failed to free raised no warning

**Fixed.** They would have piled up unseen.

- **How it showed:** in a test with a storage that says it has deleted them.
- **Found by:** a review of the log's mechanisms, by reading.
- **Cause:** a healer passes over the nodes that fail it, and a gateway is content with one site. That is right for nodes that are down, so neither can tell.
- **Fix:** the ledger looks for those files in its next list. If they are still sure, that round of tidying has failed, and two such rounds raise `log-untidy`.
- **Test:** `TestDeletesThatFailUnseenAreNoticed`.
- **Cost:** none.
