# Fragments were erased because their folder was away for a moment

**Fixed.** Fragments that were read while a node's folder was moved or unmounted were taken for lost, and erased once it was back.

- **How it showed:** with two sites' folders away during some GETs, 4 of 13 objects were lost for good, though no disk had lost a byte.
- **Cause:** "no such file" counted as the loss of that file, with no look at whether the folder was there.
- **Fix:** every call that names a path, the index's and the witness's too, counts only if the folder that was opened is there before and after it (store/home.go). Otherwise the node is `failed`, and gives up nothing.
- **Test:** `TestAFolderThatIsAwayForAMomentCostsNoFragment` and `TestADiskMayBeUnmountedAtAnyCall` in internal/node/store/home_test.go; `TestDisksThatAreOnlyAwayLoseNoObject` in test/disks_test.go.
- **Cost:** two `stat` calls, served from memory, for each file that is opened.
- **Tried to break it:** A second engineer, who wrote none of it, traced every way in which a fragment is given up, and looked for sound disks that are taken for broken. Nothing was found.
- **Failed attempts:** at first a file that could be opened for reading was trusted without the look. An empty file that a race had left in the mount point then passed for a segment that had been cut short.
