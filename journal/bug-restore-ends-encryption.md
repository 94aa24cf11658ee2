# A restore ended the encryption of old data

**Fixed.** After the map was lost and restored, the work that `regrow encrypt --start` had begun was over, and nothing said so.

- **Found by:** a tester (a model), on real processes.
- **Cause:** the request was a record of the map, and was not among the settings that the ledgers mirror.
- **Fix:** it is mirrored. A stop is stored too, so that one from after the restore is not undone.
- **Tests:** `TestARequestToEncryptOutlivesTheMapUnlessItIsEndedAfterTheRestore` in internal/clustermap.
- **Cost:** none.
