# `apply` did not judge new addresses of nodes in maintenance

**Fixed.** `regrow apply` let any number of nodes in maintenance get new addresses, though a mistake would have left a margin under 2.

- **How it showed:** With a node dead elsewhere, a whole site's nodes could be moved if they were in maintenance, and not otherwise.
- **Cause:** The word `maintenance` was taken to mean that the node does not answer.
- **Fix:** A node that answers with all its fragments is judged when it is moved, whatever its word. When *other* nodes are moved or removed it still counts as lost, on purpose: the operator has been told that it may be stopped.
- **Test:** `TestNewAddressesAreJudgedAlikeForNodesInMaintenance` in internal/ops/change/change_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it, ran the cluster's tests of maintenance and drains, and found nothing.
