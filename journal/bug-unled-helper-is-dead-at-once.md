# A helper in a site without a healer was dead as soon as it was absent

**Fixed.** Once a site had had no healer for `dead_after`, the other sites' repairs did without any node of it that was away for a moment, and paid for that on the links.

- **How it showed:** by reading. Promise 5 had been given an exception for it.
- **Cause:** only a node's own healer adds up its absence. So that no repair [waited for ever](bug-healerless-site-stops-writes.md), the site's time without a healer stood in for it.
- **Fix:** the other sites' healers keep the same account for each node of such a site, from what the gateways see, and begin with the last one in the map. The exception is gone.
- **Test:** `TestRepairWaitsForAHelperThatIsBrieflyAwayInASiteWithoutAHealer` and `TestNoRepairWaitsForEverForAHelperThatComesAndGoesInASiteWithoutAHealer` in internal/healer/core/stuck_test.go.
- **Cost:** those accounts are in memory, so a new leader waits for up to `dead_after` again, as it did before.
