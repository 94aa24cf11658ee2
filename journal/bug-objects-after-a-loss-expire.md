# Objects that an accepted loss left out were erased unless someone looked for them

**Fixed.** After `restore --accept-loss` or a loaded backup, the catalog is known to lack objects. They were still erased after the grace period, like a failed write, unless an operator ran `--lost-objects` in time.

- **Found by:** reading. In a simulation, all 12 copies of such an object went, and the warning with them.
- **Fix:** whole stripes from before the last recorded loss stay in quarantine until `regrow reclaim resume`. The status goes on naming their objects.
- **Test:** `TestObjectsFromAfterALoadedBackupAreErasedOnlyOnAnOperatorsWord`.
- **Cost:** failed writes from before the loss, or from before a migration from 0.1, keep their room until then too. A healer reads one more row before it erases by silence.
