# A site that answers late slows writes in every site

**Fixed.** Objects now go round a site that is 0.4 s late. It is told from a busy one by probes that need no disk. One client's writes end 0.40 and 0.45 s apart, as with the site stopped. See [slow-peers](slow-peers.md). What follows is the report from before.

Three prompt sites are enough to write, but each PUT waits for the late fourth, for as long as it is late.

- **Found by:** the test of [an earlier fix](bug-late-site-stops-writes.md), which sent only the log's segments round such a site.
- **Cause:** a PUT's data goes to a volume on all four sites, and needs them all. A site is left out only if it is absent.
- **Why it stays:** data that goes round a site must cross the links again to be recoded, and a busy site looks just like a late one. An [attempt](bug-writes-fail-until-a-fault-is-noticed.md) that went round sooner doubled the bytes sent.
- **Tests:** `TestWritesRegainTheirSpeedBesideALateSite` and `TestWritesRegainTheirSpeedBesideASiteOfLateNodes` in test/sim/outage hold it. Half a minute into a delay of 1.2 s, one client's writes end up to 2.8 and 3.9 s apart. With that site stopped it is 0.4 s, which a third test holds.
  No test asks this of a cluster of three sites, since every write needs all three.
