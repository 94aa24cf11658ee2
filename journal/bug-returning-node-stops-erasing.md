# A volume forgot its former holders, and the erasing stopped

**Fixed.** After drains in several sites at once, or when a node returned after many moves, the status warned of `unreferenced-data`, and nothing left the quarantine until `regrow reclaim resume`. Nothing was lost.

- **Found by:** A tester of the core, on real processes.
- **Cause:** A volume's record kept only as many former holders as it has positions, for all sites together, whether or not their copies were gone. A copy that the record does not explain looks like a map that has gone back.
- **Fix:** Each site now removes only its own entries, and only those whose node has left the cluster file or has shown in a poll that it has no such slot. It keeps its latest few in any case, and at most 48.
- **Test:** `TestANodeThatReturnsAfterManyMovesLeavesNothingInQuarantine` in test/reclaim_test.go, and `TestAFormerHolderIsRememberedUntilItsCopyIsGoneOrVeryManyFollow` in internal/cluster/volume.
- **Tried to break it:** A second tester only read it, and saw both tests fail with the old bound put back. By reading, a node that runs for a while without its disk is forgotten like one that has dropped its copy. That was real, so [polls no longer count](bug-diskless-node-is-forgotten.md).
- **Cost:** A volume's record is about 8 bytes longer for each former holder that is dead and still in the cluster file. A healer of 0.1.0 still cuts the list as before.
