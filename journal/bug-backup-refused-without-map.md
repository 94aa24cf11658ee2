# A backup was refused if the map was lost too

**Fixed.** With the map, the ledgers and the log's holders lost, `regrow restore --backup` took three commands. If no node held an object, it never loaded.

- **Found by:** a tester (a model), on real processes.
- **Cause:** its restore of the map accepted no loss, and refused a map with no volume.
- **Fix:** it accepts both if every node answers. A silent node still stops it, since that may have the backup's objects.
- **Tests:** `TestABackupIsLoadedAlthoughTheMapIsLostWithTheHoldersOfTheLog` in test/sim/replay.
- **Cost:** none.
