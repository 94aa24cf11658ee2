# Many writers could fill a catalog group that had a tiny quota

**Fixed.** With an etcd quota of a few MiB, fast writers went from 90% to 100% before gateways refused them. Deletes then got 503 until the members had made room. That took 35 s in one run, and had not happened after 3.5 minutes in another, at 8 MiB. Nothing was lost.

- **Found by:** a tester of restores, on real processes, with 24 writers and a quota of 4 MiB.
- **Cause:** gateways learn the group's size four times a second, and writes that were admitted go on. How many those are depends on the clients, but the room for them was a share of the quota: 400 kB at 4 MiB.
- **Fix:** a member gives etcd a limit that is at least 32 MiB above the 90%, and tells its clients the configured quota. So new objects are refused just as early as before. Nothing changes from 320 MiB up.
- **Weighed and dropped:** to refuse small quotas, which would stop clusters that run with one. To take the reserve out of the quota, which leaves nothing of 4 MiB. To check again at the commit, which would still go by a size that is a quarter of a second old.
- **What remains:** a user's own etcd has only its last tenth.
- **Test:** `TestDeletesGoOnWhenManyWritersHaveFilledATinyCatalog` in test/lab/metadata. On a very busy machine that passed without the fix, since the writers were slow. `TestATinyQuotaLeavesRoomForAdmittedWritesAndDeletes` does not depend on speed.
  `TestDeletesOfAbsentKeysDoNotFillACrowdedGroup` now compares the size with the quota, since etcd's alarm comes later.
- **Cost:** a database with a small quota may exceed it by up to 32 MiB.
