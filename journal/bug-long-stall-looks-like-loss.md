# The status called objects unreadable whose nodes were only frozen

**Fixed.** If more nodes than the code tolerates were silent for longer than `dead_after`, the status named their objects as unreadable. Its advice included deleting them.

- **How it showed:** In a simulation, 16 of 20 nodes were paused, and an intact object was named.
- **Found by:** reading the code, and then this test.
- **Cause:** `Sighting.grade` counts a dead node's fragments as lost.
- **Fix:** The status calls such objects `unreachable`, which is an error too, until the nodes answer without the fragments or are removed. That also holds once repair has moved a dead node's slots without those stripes.
  `regrow check` still lists them as unreadable, since scripts go by that list, and names them again under `on_dead_nodes`.
- **Tests:** `TestObjectsOnNodesThatAreOnlyFrozenAreNotCalledUnreadable` in test/sim/status, and `TestWhatDeadFormerHoldersMayHaveIsNotCalledLost` in internal/check.
- **Changed test:** `TestSilenceCountsOnlyWhenTheNodesAreKnownToBeDown` demanded this bug. It now demands `unreachable` for dead nodes, and all that it did before for removed ones.
- **Cost:** A frozen node and a destroyed one look the same. So after a true loss the status says `unreadable` only once an operator has replaced or removed the nodes.
