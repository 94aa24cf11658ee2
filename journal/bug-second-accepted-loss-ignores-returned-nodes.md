# A second `restore --accept-loss` gave up an end of the log that had returned

**Fixed.** A deleted object was back, although every node was running on its own disk.

- **Found by:** following a lead from an attack on recovery, in a simulation. A first `restore --accept-loss` rebuilt the map while the holders of the log's end were down, and then failed. Those nodes returned, and a restore still asked for the flag.
- **Cause:** the second run took the map for sound, so it never looked at the volume that the first had left out.
- **Fix:** with `--accept-loss`, a restore rebuilds a map again if that still has such a loss on record.
- **It still asks for the flag,** and holds keys and buckets back. That is meant: `clustermap.RestoreDespite` keeps the doubt, since a rebuilt map cannot show that all which it left out has returned.
- **Test:** `TestALossThatIsAcceptedAgainSparesWhatHasReturnedMeanwhile` in `test/sim/replay`.
- **Cost:** such a run asks all the nodes once more.
