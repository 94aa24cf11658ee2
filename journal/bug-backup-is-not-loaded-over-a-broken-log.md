# `migrate FILE` loaded nothing if the nodes had the end of a log

**Fixed.** With the ledgers and the start of their log lost, `migrate FILE --accept-loss` said "on the ledgers already" and exited with 0. The ledgers waited at a gap after entry 0, for good.

- **Found by** tracing why [another case](bug-search-undoes-packed-deletes.md) sometimes stalled: 2 of 6 runs on real processes. It erases the log's first volume, and in those runs the log had moved on to a second.
- **Cause:** the migration took any segment for a log that the ledgers could go on from.
- **Fix:** it asks whether empty ledgers could load that log. If not, the backup supersedes it, as a restore's catalog does when it gives up a gap.
  Most ledgers must be running and stuck, since one that is only down may have the whole catalog. Otherwise the command fails, and says so.
- **Test:** `TestABackupReplacesALogWhoseStartIsLost` in test/sim/replay.
- **Cost:** none.
