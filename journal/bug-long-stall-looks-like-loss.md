# The status calls objects unreadable whose nodes are only frozen

**Open.** If more nodes than the code tolerates are silent for longer than `dead_after`, the status names their objects as unreadable, and not as out of reach.

- **How it showed:** In a simulation, 16 of 20 nodes were paused, and an intact object was named.
- **Found by:** reading the code, and then this test.
- **Cause:** `Sighting.grade` counts a dead node's fragments as lost.
- **Test:** `TestObjectsOnNodesThatAreOnlyFrozenAreNotCalledUnreadable` in test/sim/status.
- **What a fix needs:** A frozen node and a destroyed one look the same. So a true loss could be named only once an operator has removed or replaced its nodes, which [was rejected](catalog-to-disks.md). No fix was tried.
