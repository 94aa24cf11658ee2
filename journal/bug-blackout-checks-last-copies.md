# After a blackout, checks of last copies crossed the links

**Fixed.** A blackout should cost the links nothing if the disks come back. It cost about 60 bytes for each small object that was not yet packed.

- **Found by:** reading the cost of [an earlier fix](bug-last-copy-in-a-site-is-believed.md). The promise's test counted only repair's totals, and these bytes are in the bill under checks.
- **Cause:** the first rack to return has a site's only copy of some volumes. To copy that needs no link, so the job did not [wait for the other racks](blackouts.md). But only another site can check such a copy.
- **Fix:** a job whose site has no holder to spare waits for returning nodes, as one does that needs the links.
- **Cost:** such a volume stays at one copy in that site, or with no local parity, until the next of its racks is back or `dead_after` has passed.
- **Test:** `TestABlackoutCostsTheLinksNoChecksOfLastCopies` in test/sim/outage, which reads the bill.
