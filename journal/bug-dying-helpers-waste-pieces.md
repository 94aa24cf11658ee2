# A helper that dies wastes the other sites' pieces

**Open.** When a helper dies in mid-repair, pieces that were asked of the other sites still cross, and are of no use. In a short repair that passes promise 5's bound. No data is at risk.

- **Found by:** a simulation that held a repair against the plan for all its losses, with no exception for dead helpers.
- **How it showed:** with `mbr`, 25 MB to rebuild and three helpers destroyed, the meter read 1.76 for a plan of 1.41 and a bound of 1.50. That is about 2.5 MB for each death, or four seconds of the links into one site.
- **Cause,** by reading: a site's sum depends on which helpers the whole plan has, so it does not serve the next plan. The healer books four seconds of the links, and a gateway goes on with a fetch whose asker has given up.
  [Steps](bug-dying-gateways-raise-the-bill.md) help little on links so narrow that a batch is only two of them.
- **With relays,** three helpers that went down four times cost 1.08 times the plan by repair's counter, where they cost 1.137 before steps. `TestHelpersThatKeepGoingDownCostASitesRebuildFewBytes` holds that to what is booked.
- **Fix to try:** call off a step's other sums while they still wait for their links. The pieces of a batch whose helper is only away must [still be kept](bug-paid-pieces-are-fetched-again.md).
- **Test:** `TestHelpersThatDieInMidRepairStayWithinPromise5` in test/sim/traffic, marked as expected to fail.
