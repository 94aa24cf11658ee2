# Maintenance from an old pki folder

**Fixed.** After an `apply` on another machine, `regrow maintenance` checked nothing, and called a margin of -1 safe.

- **How it showed:** "Without b/b-rack1 (0 nodes) ... That is safe now", with another site already in maintenance.
- **Cause:** the rack was looked up in the old topology, the status then brought the new one, and nodes were compared by pointer.
- **Fix:** `maintenance` and `drain` move to the latest topology before they look up a name, [as a restore does](bug-restore-stale-topology.md). Nodes are compared by name.
- **Test:** `TestMaintenanceFromAnOldPKIFolderStillRefuses` in test/old_folder_test.go.
- **Cost:** one more read of the map.

Changed test: `TestWhatAnArchivesUsersExpect` runs `drain nowhere` with all metadata down, and demands that the command is logged with its error. That error was the unknown name. It is now that the latest topology cannot be had.
- **Tried to break it:** a second engineer, who wrote none of it, read it, and attacked [the mechanism that it shares](bug-restore-stale-topology.md) through a restore. Nothing was found.
