# Planted junk with the true digest takes a drained fragment's place

**Open.** The true fragment is dropped, and the status stays healthy. It takes a gateway's certificate.

- **Found by:** reading what [an earlier fix](bug-planted-junk-outlives-a-drain.md) left, and then a simulation.
- **Cause:** a move compares only the manifests of what its target already has, once, and with a neighbour's. So junk also stays if no neighbour has the stripe, as one simulation showed, or if it is planted during the move, which was not tried.
- **Test:** `TestADrainKeepsNoPlantedJunkThatHasTheTrueDigest` in test/sim/security, marked as expected to fail.
- **Fix:** none has been tried.
