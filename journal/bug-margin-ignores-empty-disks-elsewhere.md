# Healers did not count other sites' empty disks

**Fixed.** A pause or a limit held repair back at a true margin of 0, and jobs went in the wrong order, if the missing fragments were on empty, old or rotten disks of another site.

- **How it showed:** With one site on empty disks and two more in another, `status` showed a margin of 0, the healers saw 2 and 8, and nothing was rebuilt.
- **Cause:** A healer learned only of other sites' dead and absent nodes.
- **Fix:** While a node has unverified slots, its standing in the map has a Boot whose run is zero. Other sites count it against the margin of each volume on which its site has an intent, or of all its volumes if it is full. That decides the order, and what a pause or a limit holds back. It makes nothing urgent, so a restart sends no bytes over the links. After `dead_after` it also counts as a lasting loss, for which maintenance is overruled. A site that has had no healer for that long counts against the margin too.
- **Test:** `TestAPauseGivesWayToEmptyDisksInTwoSites` in test/limit_test.go, and internal/healer/core/elsewhere_test.go.
- **Cost:** One more write to the map when a node restarts or finds rot. A new leader compares all the slots of a node that still had rot to mend. The record's format is the same, and 0.1.0 already writes such a Boot for a node that rebuilds its index.
- Changed test: the core's stories gain a line `record NODE unverified`, and for rot the `verified` that follows. No other command changed.
- **Tried to break it:** A second engineer, who wrote none of it, tried 12 random clusters in four profiles, each with two drains, a death, a restart, and a site that was cut off, without gateways, without healers or on empty disks, in random order under a pause. The dead node was always rebuilt, and all data read.
