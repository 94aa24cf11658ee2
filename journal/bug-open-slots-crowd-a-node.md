# After a bulk delete, one node could take over twice its share of the writes

**Fixed.** No data was at risk.

- **How it showed:** `TestABulkDeleteAndAnEmptyDiskLeaveFewOpenSlots` failed in CI. A node was in 8 of the 16 volumes that took writes, where the mean is 4 and the limit 7.
- **Found by:** CI. The cause comes from printing the map of that cluster every 100 ms.
- **Cause:** nothing bounded it. A bulk delete leaves the disks uneven, so all four sites rebalance, and seal up to twelve volumes at a time for a moment. The healers reopen others in their place.
  When the sealed ones return, up to 28 are open where 16 are wanted. The healers had spread all 28 well, but gateways wrote to the 16 with the lowest ids, which may lie anyhow.
- **Fix:** the bound is now where the volumes are chosen, in `placement.Health.Writable`. It passes over a volume if one of its nodes already has three open slots more than its share, and that volume waits until an earlier one is full.
  So the bound holds whatever opening, reopening, repair and rebalancing do, and if two healers act at once. The share is that of a site's untroubled nodes, so the bound widens as nodes fail. The first three volumes are never passed over.
- **Test:** `TestVolumesWaitWhileOneOfTheirNodesHasEnoughOpenSlots` in internal/cluster/placement. The cluster's test is unchanged.
  `TestABulkDeleteAndAnEmptyDiskCrowdNoNodeWhateverTheSeed` takes its steps with only the real placement and schedule, in a fifth of a second (`go test ./internal/healer/schedule -run BulkDelete -bulk-deletes 1000 -v`):

  | in 1,000 seeds | limit | before | now |
  |---|---|---|---|
  | the most open slots on a node after the delete | 7 | 5 to 10, and **over the limit in 201** | 5 to 7 |
  | volumes added after the delete | 0 | 0 | 0 |
  | the empty disk's share of new volumes | at least 1 | 1.14 to 1.89 | the same |
  | its share once it has caught up | at most 2.2 | 0.84 to 1.89 | the same |
  | its open slots | 7 | 1 to 7 | the same |

  The cluster's test then passed 20 runs of 20, in which the empty disk's share was 1.18 to 1.63.

- **Tried to break it:** A second tester only read it, for a tiny rack, many nodes down and many added. The first volume is always taken, so the bound refuses no write.
- **Cost:** for a while, fewer volumes may take writes than are open. A rack so small that one of its nodes is in every volume now keeps that number at the node's bound. That node takes a part of every write either way.
- **Considered:** a limit in `Reopen` alone. It would have had to bound all 28, and so to open new volumes beside a hundred empty ones.
