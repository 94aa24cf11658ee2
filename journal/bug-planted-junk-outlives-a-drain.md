# Junk that a gateway has planted takes a drained fragment's place

**Open.** If the target of a move already has something for a stripe, the move keeps that and drops the true fragment. It takes a gateway's certificate, which could also delete the object.

- **Found by** reading, and then a simulation. It is what remains of [the bug of a node's junk](bug-drain-keeps-junk.md).
- **Cause:** a move copies only the stripes that its target does not list.
- **Test:** `TestADrainKeepsNoJunkInThePlaceOfATrueFragment` in test/sim/security.
- **What a fix needs:** the target's manifests must be compared with the old holder's before the swap. No fix was tried.
