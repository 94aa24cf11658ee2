# Accepted commands left no nodes for writes

**Fixed.** `regrow maintenance` let one of a site's last nodes with room be stopped, and `regrow apply` let the code be widened beside a stopped node. Every PUT in every site then failed.

- **Found by:** A tester of the operator's tools, on real processes. With two of a site's eight disks full and one stopped, 40 of 40 PUTs got 507. With three sites, one node stopped and `local_parities: 4`, they got 503.
- **Cause:** The judgement of where writes could go left full disks out of account, and `apply` did not ask it at all. It counted only the nodes that are not dead.
- **Fix:** That judgement now knows which nodes are full, and takes a topology. `apply` refuses a change after which writes would be refused, if they are not now. Nodes that it adds count as started, and abandoned ones as gone already.
  `maintenance` is not refused for lack of room while writes are refused for that anyway.
- **Test:** `TestTheLastNodesWithRoomAreNotStopped` in internal/cluster/maintenance, and five new cases of `TestRefusals` in internal/ops/change.
- **Cost:** A node in the status has a new field, `full`, since its one word may hide that. A disk that fills up during the maintenance is not foreseen.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and saw that beside a read-only site another site is refused and single nodes are allowed. They ran neither full disks nor `apply`. The author reran both first cases.
