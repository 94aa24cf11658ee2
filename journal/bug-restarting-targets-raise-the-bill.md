# Targets that restarted made a site's rebuild dearer than promise 5 allows

**Fixed.** If half the nodes of a site restarted while it was rebuilt, repair sometimes sent up to 2.45 bytes between sites for each, where the plan is 2.0.

- **Found by:** the soak with seed 215066369. The seed did not decide it.
- **Cause:** a pass that began while some targets were away left them out, and kept to that when they were back. They were no emptier than their neighbours, so its batches took them for helpers,
  found that they lacked the stripe, and fetched again. A log of each batch showed it.
- **Fix:** a pass starts again when it could fill another holder, if together they may need the links (`outgrown` in `healer/core/pass.go`).
- **Alone it gains:** 2.00 to 2.26 before (six runs, three over the bound), and 2.00 to 2.01 after (ten runs).
- **Test:** `TestTargetsThatRestartCostASitesRebuildFewBytes` in test/sim/traffic, with its steps and bound unchanged.
