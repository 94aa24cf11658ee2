# `apply` left a site too few nodes for what it stores

**Fixed.** After the code had been narrowed, `regrow apply` let a site shrink below the width of its stored volumes, which could then never be made whole.

- **How it showed:** A site was left 11 nodes, and its volumes needed 12.
- **Cause:** The review went by the code for new writes alone.
- **Fix:** It takes the widest of that and of every volume in the site.
- **Test:** `TestASiteKeepsEnoughNodesForWhatIsStored` in internal/ops/change/change_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it, ran the cluster's tests of maintenance and drains, and found nothing.
