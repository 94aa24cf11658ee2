# Junk that a gateway had planted took a drained fragment's place

**Fixed.** If the target of a move already had something for a stripe, the move kept that and dropped the true fragment. It took a gateway's certificate, which could also delete the object.

- **Found by** reading, and then a simulation. It is what remained of [the bug of a node's junk](bug-drain-keeps-junk.md).
- **Cause:** a move copies only the stripes that its target does not list.
- **Fix:** the healer compares the manifests of those that it does list with a neighbour's. If they differ, all holders vote, and an outvoted target discards its fragment. A healer can still have nothing discarded in another site.
- **Cost:** two small reads for each stripe that a target has when a leader first lists it, as after a change of leader in mid-repair.
- **Left for [a later fix](bug-planted-junk-has-the-true-digest.md), which replaced this one:** junk that is planted during the move, or that matches the true manifest's digest, or whose site has no other holder. Gateways are trusted with all but write-once data, whose bytes a move compares.
- **Test:** `TestADrainKeepsNoJunkInThePlaceOfATrueFragment` in test/sim/security. It now demands the true bytes, whatever the status says.
