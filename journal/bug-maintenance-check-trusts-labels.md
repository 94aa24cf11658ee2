# `maintenance` trusted a node's one word

**Fixed.** `regrow maintenance` called it safe to stop machines while `draining` hid an empty disk, or `drained` a node that was off. Also known as `maintenance_draining_empty`.

- **How it showed:** A whole site was let go beside a draining node with an empty disk, which left a margin of 1. A node was let go beside two drained ones that were off, and writes got 503.
- **Cause:** The status had one word for each node, and `maintenance` and `apply` each read their own meaning into it.
- **Fix:** The status reports the facts beside the word: `absent`, `dead`, `unverified` and `read_only`. `apply`, `maintenance` and `drain` now share one judgement, in internal/cluster/outlook. It goes by those facts, and counts earlier changes that are under way.
- **Test:** `TestMaintenanceCountsAnEmptyDiskThatIsBeingDrained`, `TestMaintenanceDoesNotCountOnDrainedNodesThatAreOff` and `TestMaintenanceCountsADrainingNodeThatLacksItsFragments` in test/outlook_test.go; `TestNoWordHidesAFactFromTheCheck` in internal/cluster/maintenance.
- **Cost:** New fields in the status. `maintenance` no longer counts on a flapping node, and `apply` no longer on a site without a gateway. A healer of 0.1.0 still sends only the word.
- **Tried to break it:** A second engineer, who wrote none of it, tried maintenance beside drained nodes that are still on, and writes went on. They checked the changed tests.

Changed test: the made-up statuses in the tests of `maintenance` and `change` now say how many members a group has, that processes have checked in, and that a gateway answers, as real ones do. No expectation changed.
