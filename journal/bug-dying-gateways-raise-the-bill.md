# Gateways that keep dying make a site's rebuild dearer than promise 5 allows

**Open.** What a gateway had in flight when it died is sent again, and a relay has more of that. No data is at risk.

- **Found by:** a tester who wrote none of the relays. [The check of the promises](promise-checks.md) has the figures.
- **Cause:** as above, by reading. The status shows too little, since a gateway that restarts loses its last counts.
- **Not understood:** the same small, slow rebuild is above the bound on the meter with no fault too. A larger one on real processes read 2.505 for a plan of 2.5. Trace that excess first.
- **Fix to try:** less in flight through each relay. The two tests of relays that allow 1.1 times the plan should then get the promise's bound.
- **Test:** `TestGatewaysThatKeepRestartingCostASitesRebuildFewBytes` in test/sim/traffic, marked as expected to fail.
