# A cluster that began with 0.1 refused its backup

**Fixed.** After the ledgers and their log were lost, the load said that an etcd group "still has its catalog". Its advice led to `migrate --accept-loss`, which loaded the catalog of 0.1. Revoked keys then worked again, and the backup could no longer be loaded.

- **Found by:** a tester (a model), on real processes, in 2 of 2 runs.
- **Cause:** The group that orders the log keeps its rows from before the migration, and any rows counted as later than any backup. Rows that were taken a second time were also trusted as on the first: nothing was held back, and the log began at no new generation.
- **Fix:** Rows stand in the way only of a backup of 0.1, since one from ledgers is later than they are. Rows that are taken again count as a backup does: the ledgers must be unable to start, the log leaps, and keys and buckets are held back. The refusal names the backup first.
- **Not chosen:** To go by the mark that a migration leaves. A run that was broken off leaves none, and marked rows are still later than a backup of 0.1.
- **Test:** `TestAMigratedClusterThatLosesItsLogLoadsItsBackupAndTrustsNoOldRow` in test/lab/release.
- **Cost:** none.
