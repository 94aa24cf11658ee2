# A node could set the repair totals to anything

**Fixed.** A node that had been taken over could raise or lower every total of repair, the bytes between sites and their bill included, and the cluster map kept that for good.

- **How it showed:** In an empty cluster, one answer to a poll made the status say that 100 PB had been rebuilt. Another took the totals below zero.
- **Cause:** The healer added up whatever the nodes' meters said.
- **Fix:** A node's word no longer counts for bytes between sites, which only gateways carry, nor for anything below zero. What it has rebuilt or moved counts up to what the healer ordered it to, the yardsticks up to what those bytes could cost, and its disk's and network's bytes up to 20 GB a second. A figure beyond that counts as zero.
- **Test:** `TestAStolenNodeCannotSetTheRepairTotals` in test/stolen_node_test.go, and `TestANodeIsBelievedUpToWhatItWasOrderedToDo` in internal/cluster/report.
- **Cost:** None. Within those bounds a node is believed about its own work, since nobody else sees it. Each new leader allows it 16 GiB more, for what the last one ordered and did not live to save.
