# `drain` accepted a drain that could never end

**Fixed.** `regrow drain` accepted a drain that left a site too few nodes for a stripe, and it never ended. Also known as `endless_drain` and `endless_drain_accepted`.

- **How it showed:** The nodes stayed `draining` for good.
- **Cause:** The command checked nothing.
- **Fix:** It judges the site as `apply` would without those nodes: their number against the widest stripe, and room, leaving out nodes that are dead, read-only or draining already. `--force` overrides that, for a failing disk.
- **Test:** `TestADrainThatCannotEndIsRefused`, `TestADrainThatCouldNeverEndIsRefused` and `TestADrainIsRefusedOrEnds` in test/outlook_test.go; `TestWhichDrainsCanEnd` in internal/cluster/outlook.
- **Cost:** A drain first asks for the status, and in a site that is nearly full it needs `--force`.
- **Later:** Two drains that were given at the same moment did not see each other, which is [mended](bug-operators-race.md).
- **Tried to break it:** A second engineer, who wrote none of it, read it, ran the cluster's tests of maintenance and drains, and found nothing.

Changed test: `TestANodeThatCannotBeDrainedYetCatchesUpAfterARestart` needs a drain that cannot end, and now forces it.
