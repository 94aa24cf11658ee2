# A drain did not count the nodes in maintenance

**Fixed.** With a rack in maintenance in each of two sites, `drain` accepted another rack of each. Writes then got 503, although nothing had failed. In the other order, `maintenance` refused.

- **Found by:** testing the operator's commands in pairs.
- **Cause:** `drain` judged only what each site would have in the end, and was not told of the windows.
- **Fix:** it also refuses if writes have a place now and would have none, by the reckoning that `maintenance` and `apply` use. That now counts the map's drains too, which the status shows a moment later.
- **Cost:** such a drain needs `--force`, or the end of a window.
- **Test:** `TestADrainCountsTheNodesInMaintenance`, in `ops/change`.
