# A backup's small objects were never packed

**Fixed.** After `regrow migrate FILE`, objects that had been waiting to be packed stayed whole copies, at twelve times their size.

- **Found by** a test of the operator's tools on real processes.
- **Cause:** packing looks only at its queue, which a backup does not have.
- **Fix:** the load queues every stripe of small objects. Packing drops those from which it has nothing to gain.
- **Test:** `TestABackupsSmallObjectsArePacked` in test/sim/replay.
- **Cost:** packing looks once at each pack after a load.
- **Left:** by the code, an object that `--lost-objects` brings back is not queued either. That was not run.
