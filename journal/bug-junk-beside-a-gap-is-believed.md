# A drain believed a holder whose neighbours lacked the stripe

**Fixed.** A hostile node's junk was so copied to its successor. Other sites kept the true bytes.

- **Found by:** reading what [an earlier fix](bug-last-copy-in-a-site-is-believed.md) left, and then a simulation.
- **Cause:** the healer asked another site for hashes only if one position in its own was usable, and a neighbour that lacked the stripe could count as usable.
- **Fix:** it decides that for each stripe, by the lists, and also for a coded fragment that is copied (`unwitnessed`). A node that looks for a second holder may ask all in its site, and not only three.
- **Cost:** about 60 bytes between sites for each such stripe. The question is of the second format, and so is asked only after `regrow upgrade finish`.
- **Test:** `TestAHolderWhoseNeighboursLackAStripeLeavesNoJunkToItsSuccessor` in test/sim/security. It has whole copies; a coded stripe was not tried.
