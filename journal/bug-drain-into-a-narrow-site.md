# A site was drained into one with too few nodes

**Fixed.** After `local_parities` was lowered, a new site had enough nodes for new writes, but too few for the stored volumes. `drain` of an old site was accepted and moved nothing, and the status blamed a lack of room.

- **Found by:** testing the tools that change a running cluster.
- **Cause:** the review and the healers' choice of a taker both counted only bytes.
- **Fix:** both also compare the taker's living nodes with each volume's width. So does the choice of shares that even the sites out.
- **Cost:** none.
- **Tests:** `TestASiteIsNotDrainedIntoOneWithTooFewNodes` in `ops/change`, and `TestASiteWithTooFewNodesIsOfferedNoShare` in `healer/schedule`.
