# Wrong addresses passed in two steps

**Fixed.** `regrow apply` accepted wrong addresses for one site's nodes after another, and the data became unreadable when the gateways next restarted.

- **How it showed:** The old connections kept working, so each step found every node up.
- **Cause:** The review saw only the moves of its own step.
- **Fix:** A process that says that it waits to restart at a new address counts as out of reach, for `apply` and `maintenance`. Its address can always be changed again, or put back.
- **Test:** `TestApplyCountsANodeAsMovedUntilItHasRestarted` in test/apply_test.go, and a row of `TestRefusals` in internal/ops/change.
- **Cost:** Moved nodes must be restarted before many more can be moved.
- **Fixed later:** [a second `apply` before the nodes have heard of the first](bug-apply-before-the-last-is-heard.md). In virtual time one that followed at once was refused, 6 times of 6, also with the nodes 500 ms late.
- **Tried to break it:** A second engineer, who wrote none of it, traced by reading what happens if an address is put back, or a site that is stopped is moved. They found nothing.
