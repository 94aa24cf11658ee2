# One stripe that could not be buried stopped a site's erasing

**Fixed.** While the log named a stripe that a write still needed, or that the site's ration of tombstones did not cover, no deleted object was freed. It took no theft.

- **Found by:** reading [the fix for burials](bug-healer-stops-writes.md), and then a simulation of each case.
- **Cause:** a ledger refuses a whole request for one such stripe. `Settle` looked for it by halves, but `SettleToErase` gave up.
- **Fix:** both now share that search. The other stripes are erased, and a spared stripe's volume is tried again, like one whose nodes missed the order. A refused tombstone no longer takes from the ration.
- **Attempt that failed:** to halve down to single stripes when the ration is spent. A blob of 1,000 stripes then took 2,000 requests. That refusal now has its own error, and the search stops at blobs.
- **Cost:** about ten more requests for each spared stripe, at each try. The saved place in the log stays before it.
- **Test:** `TestAStripeThatMayNotBeBuriedHoldsUpNoOther` in test/sim/security.
