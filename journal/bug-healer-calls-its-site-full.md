# A healer that called its site full stopped every site's writes

**Fixed.** Every PUT got 507 until that healer was removed. Nothing was lost.

- **Found by:** a simulation, while [a healer's other ways to stop writes](bug-healer-stops-writes.md) were closed.
- **Cause:** gateways took a healer's word on its site's room. And one full site makes the archive full, since writes to the other three would fill those faster.
- **Fix:** if its healer's view would stop all writes, a gateway asks the site's nodes what they hold. Slots that the map does not give a node do not count, since a healer can have those made.
  If the nodes twice show a tenth of the limit to be free, writes leave the site out. That is no more than a healer can do by calling its nodes absent.
- **Weighed:** to write round any full site, which gives up the promised 507.
- **Cost:** in a full site each gateway asks every node for its slots every 10 s. A lie is believed for about 2 s, or 12 s if the site was just full. It was believed for good [within a tenth of the limit](bug-healer-calls-a-nearly-full-site-full.md), and is until `regrow upgrade finish`.
  An honest site whose disks are full of stray slots is written round too.
- **Tests:** `TestAHealerThatCallsItsSiteFullStopsNoOtherSitesWrites` in test/sim/security, with three lies, and `TestOnlyTheArchivesDataOrItsDisksMakeASiteFull` in internal/cluster/placement.
