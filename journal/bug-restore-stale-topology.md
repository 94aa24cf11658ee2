# A restore from an old pki folder

**Fixed.** A restore run from a `pki` folder that predated some nodes never asked them, deleted the records of their objects, and exited 0.

- **How it showed:** after growing from 4 to 7 nodes a site, `restore --group` on a sound group deleted 40 of 40 records, and the status said healthy.
- **Cause:** commands used the topology in `pki/trust` as it was. Nodes that it lacked did not even count as silent.
- **Fix:** a command first moves to the latest topology (`internal/ops/admin/topology.go`). It takes the map's edition. If the map is erased, fenced or out of reach, and always
  for `restore` and `reform`, it asks every healer and node, and then those of the edition that it got. Editions are signed, so no process can make one up. If nobody answers, it refuses.
- **Test:** `TestARestoreFromAnOldPKIFolderLosesNothing` in test/old_folder_test.go, also with the map erased and no healer running.
- **Cost:** a new call to nodes, `latest`. Those commands read the map once more, and `restore`, `reform` and `log` wait up to 3 s for a process that hangs. While all nodes still run 0.1.0, a restore needs one running healer.
- **Tried to break it:** a second engineer, who wrote none of it, tried a folder four editions behind with the map rolled back to that edition, no healer, and a node that offered a forged edition. Every object came back.
