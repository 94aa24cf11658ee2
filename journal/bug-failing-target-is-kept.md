# A node that failed its work was never replaced

**Fixed.** A target that answered its polls and failed every list or batch kept its volume from healing, and a helper of that kind did too while any node of the volume was absent.

- **How it showed:** After an hour on the core's model the dead node still had its slot, and the job said "cannot list".
- **Cause:** A target was given up only for what polls showed. And any absent node, needed or not, was taken to explain a helper's failures.
- **Fix:** Each job counts the failures of the nodes that it fills. After eight in a row the slot goes to a node with fewer such strikes, so all are tried in turn. A node that has part of the slot gets `dead_after` as well, unless the job is in danger. A holder that fails so is left out, and holds up no other slot. A worker whose batches keep coming to nothing is replaced by a helper. An absence explains a postponement only if the batch needed that node, or a helper lacked the stripe.
- **Test:** `TestATargetThatKeepsFailingIsReplaced`, `TestAFailingHelperIsDoneWithoutWhileAnotherNodeIsInMaintenance` and the three after them in internal/healer/core/stuck_test.go.
- **Cost:** A worker's answer has one more named field, which 0.1.0 ignores. An error that names no holder counts against all of that batch's.
- **Tried to break it:** A second engineer, who wrote none of it, tried a holder that fails for five minutes and then recovers, where no node is spare. It was mended at once. They also ran it in 12 random clusters with drains, a death, a restart and a site that was cut off, half out or emptied. All healed.
