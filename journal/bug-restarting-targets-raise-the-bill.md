# Targets that restart make a site's rebuild dearer than promise 5 allows

**Open.** If half the nodes of a site restart while it is rebuilt, repair sometimes sends 2.33 to 2.45 bytes between sites for each, where the promise allows about 2.18. No data is at risk.

- **Found by:** the soak with seed 215066369. The seed does not decide it: it failed 3 runs of 12 on the usual seed, and 1 of 12 on others.
- **Cause:** not traced. The excess is more than was in flight, so a guess is that some stripes are rebuilt for the targets that stayed, and then again for the rest.
- **Test:** `TestTargetsThatRestartCostASitesRebuildFewBytes` in test/sim/traffic, marked as expected to fail. It was a case of `TestTroubleInASitesRebuildCostsFewBytes`, and has the same steps and bound.
