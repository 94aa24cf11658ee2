# A site's rebuild began before all its new disks were known

**Fixed.** In 2 of 12 runs, a site's rebuild sent 5 to 6% more between sites than in the others. No data was at risk.

- **Found by:** repeating `TestHelpersThatKeepGoingDownNeedNoAllowance`, with a log of each batch.
- **Cause:** a pass began when the polls had shown only two of a volume's six empty disks. Its lists showed the other four, but [the pass started again](bug-restarting-targets-raise-the-bill.md) only at the next tick.
  By then it had sent batches that counted on those four as helpers. Their workers fetched sums for two fragments, and the next pass fetched for all six.
  This may be why [an earlier rebuild](promise-checks.md) with no fault sent 16% more than its plan. That run left no log to show it.
- **Fix:** the pass starts again as soon as its lists show such a holder (`takePage` in `healer/core/pass.go`).
- **Test:** `TestNoBatchCountsOnHelpersThatTheListsShowToBeEmpty` in internal/healer/core.
- **Cost:** one page is listed again.
