# A replaced object could get its key while the later one was out of reach

**Fixed.** If the records of two writes to a key were both lost, and the later one's nodes did not answer, `restore --lost-objects` gave the key to the earlier one. It reported its doubt only afterwards.

- **Found by** a review of the recovery's mechanisms, and then shown in a simulation.
- **Cause:** an overwrite dates no cell, so only the later write's stripes speak against the earlier one.
- **Fix:** while the search has a doubt, no object gets its key. The command fails and says why. With the nodes back the later write wins, and `--accept-loss` takes what can be read.
- **Test:** `TestAReplacedObjectDoesNotGetItsKeyWhileTheLaterOneIsOutOfReach` in test/sim/restore.
- **Cost:** one unreadable write holds up the other lost objects until the operator decides.
