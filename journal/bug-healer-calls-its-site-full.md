# A healer that calls its site full stops every site's writes

**Open.** Every PUT gets 507 until that healer is removed. Nothing is lost.

- **Found by:** a simulation, while [a healer's other ways to stop writes](bug-healer-stops-writes.md) were closed.
- **Cause:** gateways take a healer's word on its site's room. And one full site makes the archive full, since writes to the other three would fill those faster.
- **Test:** `TestAHealerThatCallsItsSiteFullStopsNoOtherSitesWrites` in test/sim/security, marked as expected to fail.
- **Weighed:** to write round a full site, which gives up the promised 507. Or to have gateways add up their nodes' room. That would do for the lie, but a healer gives the orders that fill those nodes.
- **Also left, by reading:** a healer's own records in the map's etcd have no bound, and a full etcd opens no volumes. And a healer that keeps moving its own slots of a volume voids other sites' repairs of it.
