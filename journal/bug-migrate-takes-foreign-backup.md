# `migrate FILE` loaded the backup of an earlier cluster

**Fixed.** Given a trial cluster's backup of the same name, `migrate FILE --accept-loss` exited with 0. The stored objects were NoSuchKey, and a second run with the right file loaded nothing.

- **Found by** a test of the operator's tools on real processes.
- **Cause:** only `restore FILE` compared the backup's cluster id with the nodes'.
- **Fix:** both use one check, which asks the map if the nodes do not agree on an id. A migration makes it before it looks for a log.
- **Test:** `TestAMigrationRefusesABackupOfAnEarlierCluster` in test/sim/restore.
- **Cost:** none. A cluster that 0.1.0 founded has no id, so only its name is compared.
