# A drain believes a holder whose neighbours lack the stripe

**Open.** A hostile node's junk is so copied to its successor. Other sites keep the true bytes.

- **Found by:** reading what [an earlier fix](bug-last-copy-in-a-site-is-believed.md) left, and then a simulation.
- **Cause:** the healer asks another site for hashes only if one position in its own is usable (`attest`), and a neighbour that lacks the stripe can count as usable. When one neighbour lacked it and the other was destroyed, repair did store the true bytes. Before `regrow upgrade finish` it never asks, which no test shows.
- **Test:** `TestAHolderWhoseNeighboursLackAStripeLeavesNoJunkToItsSuccessor` in test/sim/security, marked as expected to fail.
- **Fix:** none has been tried.
