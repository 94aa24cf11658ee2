# S3 secrets from before an upgrade stayed in the ledgers' files

**Fixed.** Sealing a secret wrote a new row, and left the plain one in the store and the log.

- **How it showed:** After an upgrade from 0.2.1, all five ledgers had the secrets in the tables of their logs, which keep 16 GiB. A cluster that began with 0.1 also kept its old rows in etcd, unsealed, for good.
- **Found by:** an attack on 0.3.0 by a tester (a model).
- **Cause:** Nothing rewrote those files but later traffic.
- **Fix:** A ledger looks every two minutes whether a secret has been sealed anew, which its row's revisions show. A round later it trims its log up to there, and compacts the log and the secrets' range. That also removes seals under a distrusted key, and works on a ledger that has replayed the old entries. `regrow migrate` seals the rows that it leaves in etcd. [etcd's own log](bug-old-secret-stays-in-etcd.md) is not mended.
- **Tests:** `TestASecretFromBeforeAnUpgradeLeavesTheLedgersFiles` in test/sim/security, and secrets_test.go in internal/catalog.
- **Tried:** On real processes, three secrets of 0.2.1 had left all five ledgers about four minutes after the upgrade, in one run. A first version trimmed to the last entry that was applied, and so never finished in an idle cluster, whose last entries change nothing and are not archived.
- **Cost:** A ledger that is away across a purge catches up from the nodes, and not from its peers. Confirming an S3 key after a restore looks like a sealing, and costs one needless purge.
- **Limits:** A ledger's folder `set-aside` is left alone. Pebble reuses its own write-ahead files, so a ledger that has replayed a plain secret can keep it until those are reused or it restarts.
