# A new leader forgot how long a site had been out

**Fixed.** A lost site was never rebuilt while the other sites' healers changed more often than every 12 hours. And after a blackout, a new leader rebuilt over the links what the last had been waiting for.

- **Found by:** reading the code, and then a lab of real processes whose healers were restarted every 35 times `dead_after`.
- **Cause:** Both waits were only in the leader's memory.
- **Fix:** A leader saves their dates beside the map whenever they change, and the next reads them before its first decision. A site's date stands until it is seen to be back, but [a shutdown does not count](bug-shutdown-counts-as-site-out.md). A wrong clock can only make a rebuild begin sooner or later.
- **Cost:** One read for each new leader, and a write when a wait begins or ends.
- **Tests:** `TestNewLeadersDoNotBeginTheWaitForALostSiteAgain` in test/sim/takeover, and `TestANewLeaderStillWaitsForRacksThatAreReturning` in test/sim/outage.
