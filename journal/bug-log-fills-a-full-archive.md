# The log of deletes can fill a full archive

**Open.** Deletes that free nothing still lengthen the log. Once it has all the room that full disks keep, every delete gets 503, even one that would free much.

- **How it showed:** on real processes with nodes of 16 MiB, after 3,200 deletes of packed objects with keys of 960 bytes. Listings got 503 too, while the status said that reads go on. A GET succeeded.
- **Found by:** an attack on the [fix of the merges](bug-full-archive-cannot-merge-its-log.md).
- **Cause:** a merge saves each file's overhead, but keeps its entries. Only checkpoints let the log be pruned, and a full archive refuses their pieces. In the end merges have no room either. The listings' failure was not traced.
- **Test:** `TestDeletesGoOnWhenTheirLogOutgrowsAFullArchivesRoom` in `test/sim/replay`. Its deletes fail, but its listing succeeds. It passed when the large objects were deleted first.
- **What a fix needs:** room for checkpoints that is kept from the start, and grows with the catalog. The log is pruned only behind the older of two.
- **Rejected, without a trial:** pieces could share the merges' last 1%, but a checkpoint that does not fit would take it from them. Pruning behind a single checkpoint would let one lost piece lose the catalog.
