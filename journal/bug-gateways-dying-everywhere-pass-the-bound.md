# Gateways that keep dying in every site still pass promise 5's bound

**Open.** It is what [repair in steps](bug-dying-gateways-raise-the-bill.md) has left. No data is at risk.

- **How it showed:** a site was rebuilt from stripes of 4 MB, while a gateway died every 3 s, in each of the four sites in turn. The meter read 2.17, and the bound is 2.12. With another timing it read under 2.1.
- **Found by** that fix's own test, once other changes had shifted its timing.
- **Cause:** each death still loses the steps that are under way. Why this run lost about twice as much as others was not traced.
- **Test:** `TestGatewaysThatDieInEverySiteCostLargeStripesFewBytes` in test/sim/traffic.
- **What a fix needs:** fewer bytes under way through one gateway. No fix can bound the cost of deaths that come often enough.
