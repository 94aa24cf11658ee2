# A cut link holds a write for 5 s

**Fixed.** Half of the wait was for healers to open volumes on three sites, which they never did, since they still reached all four. A gateway that misses a site now opens them at once. The test's pause is 2.7 to 2.8 s, of which 2 s are the probe's limit. See [slow-peers](slow-peers.md). What follows is the report from before.

A write at one end of a link that has just been cut takes about 5 s, and then succeeds. A whole site that is killed costs 1.6 s.

- **Found by:** one-way cuts on real processes, after [another fix](bug-site-stalls-with-its-member.md). A simulation then gave the same for a cut of both ways: 4.9 to 5.4 s, on each of a site's three links.
- **Cause:** a cut sends no reset, so it shows only when calls time out, and the write has to go to other volumes after that. Which waits make up the 5 s was not traced.
- **Why it stays:** shorter waits take [late peers for absent ones](late-or-gone.md), which costs bytes between sites. No fix was tried.
- **Test:** `TestACutLinkHoldsNoWriteForLong` in test/sim/outage holds it. It allows 3 s.
