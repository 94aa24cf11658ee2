# Read-only disks failed every write, and the status said healthy

**Fixed.** A disk that went read-only before its first write to a new volume stayed in use, so every write to that volume failed under a healthy status.

- **How it showed:** with two such nodes in a site of eight, every PUT got 503 for the three minutes that were watched.
- **Cause:** such a write goes to the witness's file first, and only the store's own failed writes marked the disk as broken. And a broken disk was no problem in the status.
- **Fix:** after a failed write of that file the node tries again every second, and reports the disk as broken for as long as that fails while the disk can be read. Tokens are written there too, so an idle node is found out as well. The status has a new problem, `broken-disk`: an error while the node holds slots, and then a warning.
- **Test:** `TestADiskThatRefusesTheWitnessIsReportedAsBroken` and `TestARefusedWitnessIsReportedUntilItCanBeWritten` in internal/node/disk_test.go; `TestDisksThatGoReadOnlyBeforeTheirFirstWriteStopNoWrites` and `TestReadOnlyDisksThatCannotBeLeftAreNotHealthy` in test/disks_test.go.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, looked for sound disks that are taken for broken, and found none.
- **Failed attempts:** at first the witness's failure was reported at once. A disk that had failed altogether then looked broken for up to a second, and its repair began without waiting for `dead_after`.
