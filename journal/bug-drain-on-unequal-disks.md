# A drain on disks of unequal size could not end

**Fixed.** `regrow drain` and `apply` added a site's capacities up. With a few large disks among barely enough nodes, they accepted a change that filled the small ones. The drain then never ended, and every write got 507.

- **How it showed:** volumes had six nodes in a site with six disks of 100 MB and two of 300 MB. Two small ones were drained, and the other four filled while the large ones were a third full.
- **Found by:** a tester of the operator's tools.
- **Cause:** a node takes one slot of a volume at most, so a large disk cannot make up for too few nodes.
- **Fix:** the review counts no disk for more than a volume's share of the site's room. That changes nothing unless one disk is over a twelfth of its site, with the default code.
- **What remains:** the room that `status` gives such a site is still the sum, and the 507 comes when its small disks are full. The healers go by that sum on purpose, since copies of small objects can use the rest.
- **Test:** `TestLargeDisksDoNotMakeUpForTooFewNodes` in internal/cluster/outlook.
- **Tried to break it:** A second tester read the change, and ran nothing on real processes. Its test fails without the fix.
- **Cost:** such a site may be refused a change that its small objects would have fitted.
