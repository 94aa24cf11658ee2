# A healer that calls a nearly full site full stops all writes

**Open.** Every PUT gets 507 while it lies. Nothing is lost.

- **Found by:** reading what [an earlier fix](bug-healer-calls-its-site-full.md) left, and then a simulation.
- **Cause:** gateways overrule a healer only if its site's nodes show a tenth of the limit to be free, since an honest one may miscount by that much. Before `regrow upgrade finish` they never do, which no test shows.
- **Test:** `TestAHealerThatCallsItsNearlyFullSiteFullStopsNoWrites` in test/sim/security, marked as expected to fail.
- **Fix:** none has been tried.
