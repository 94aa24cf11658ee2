# A healer that called a nearly full site full stopped all writes

**Fixed.** Every PUT got 507 while it lied. Nothing was lost.

- **Found by:** reading what [an earlier fix](bug-healer-calls-its-site-full.md) left, and then a simulation.
- **Cause:** gateways overruled a healer by leaving its site out. That must not happen to an honest site, so they wanted a tenth of the limit to be free first.
- **Fix:** a gateway goes by the nodes' own count, with no allowance, and writes go on to that site until the count reaches the limit. So it does no harm to overrule an honest healer whose count differs.
  The site is left out only if the healer also calls nodes full that are not, or that stray slots fill.
- **Cost:** while it overrules its healer, a gateway asks the nodes every second, and the site can pass its limit by that second's writes. A lie is still believed for 2 to 12 s. The nodes' answer is of the second format, and so needs `regrow upgrade finish`.
- **Test:** `TestAHealerThatCallsItsNearlyFullSiteFullStopsNoWrites` in test/sim/security.
