# After a blackout of all sites, repair sends the log's deposits over the links

**Fixed.** In virtual time, 1 to 15 kB crossed with every disk intact. No data is at risk.

- **Found by:** repeating a simulation that had failed on [seed 410901](seeds.md#seed-410901). It fails on the default seed too.
- **Cause:** while too few nodes are back to store the log, ledgers deposit its segments on those that are up. Since 11cb00af a deposit goes to further volumes, [so that it is not undone](bug-deposit-is-undone.md).
  In some of those a site has no holder up, and it later fetches its copies from another site. In three traced runs, every batch that crossed was of the log. With that spreading taken out, the test passed on both seeds.
- **Fix:** [deposits are gone](bug-deposit-is-undone.md#the-end-of-deposits). A segment that only two sites can take goes to a volume of two sites, which leaves repair nothing to complete.
- **Test:** the case "all sites" of `TestRacksThatReturnOneByOneCostTheLinksNothing` in test/sim/outage.
