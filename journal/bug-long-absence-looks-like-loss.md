# A site that was away for over a day called deleted objects lost

**Fixed.** On its return the status warned `unreferenced-objects`, and enough such stripes would have stopped the site's erasing.

- **Found by** reading the code. In a simulation, all of eight deleted objects were named.
- **Cause:** the log of releases forgets after a day, and the site then judged by its own nodes alone.
- **Fix:** it asks the other sites' leaders, as it did for stripes with a tombstone. A stripe that two of them have freed waits out its grace period with no warning. If they do not answer, it still warns.
- **Test:** `TestASiteThatMissedADayOfDeletesCallsNothingLost` in test/sim/gc.
- **Cost:** a call to each other site, for each volume in which an audit finds such stripes.
