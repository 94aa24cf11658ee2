# A draining site in maintenance was rebuilt

**Fixed.** `regrow maintenance` accepted a draining site. When that was stopped, the others rebuilt its shares, which costs the links far more than a move.

- **Found by:** testing on real processes.
- **Cause:** maintenance kept a site from counting as lost. But a draining site gave its shares up in any case.
- **Fix:** while such a site is dead and all of it is in maintenance, no takeover from it begins, and those under way are called off. The drain goes on when it returns, or the maintenance ends.
- **Test:** `TestADrainingSiteInMaintenanceIsNotRebuilt` in test/sim/takeover. Both of its cases fail without the fix.
- **Cost:** a share that was on its way may be copied again.
