# A second rack, soon after the first, crosses the links

**Fixed.** A site of six racks has two fragments of each volume in every rack. The repair of one leaves three in some others. If one of those died after the first was back, but before rebalancing, repair sent 0.32 to 0.54 between sites. The status said nothing.

- **Cause:** all rebalancing waited until the site had been whole for six times `dead_after`, and then took volumes by the score of their targets. That wait is meant to keep slots from going round while nodes restart. But a move that evens out the racks is never undone.
- **Fix:** `placement.Racks.Exposed` says that a rack has more of a volume than the site can rebuild alone, although the site has racks enough. Such a volume moves first, and as soon as nothing is lost. The status lists `crowded-racks` by the same rule.
- **Left out:** calling the cluster unhealthy meanwhile. `healthy` is about fragments, and a site whose rack is gone for good would never be healthy again.
- **Cost:** a rack that comes back and dies again has been given some slots in between, which are rebuilt once more, inside the site.
- **Still so:** while the first rack is away, or too full to take slots, a second one crosses the links. Five racks cannot hold twelve fragments in twos.
- **Test:** `TestASecondRackSoonAfterTheFirstCostsTheLinksNothing`. Both racks together sent 0.26 for each byte rebuilt, and now send none.
