# A forged volume could gather a site's fragments on one disk

**Fixed.** With one healer's certificate, a thief could have every site move all its fragments of a volume to one node. Four disks then held all that twelve should.

- **How it showed:** after a forged intent, site b's own healer left its three copies on one disk.
- **Found by:** the [security review](security-review.md), by reading.
- **Cause:** healers never give a node two positions of a volume, but nothing checked a record that they read for that.
- **Fix:** a map with such a volume, or such an intent, counts as spoilt and is not followed, like one that names a site which does not exist.
- **Not covered:** a thief can still move a volume's slots into one rack, or to full disks. Rebalancing spreads them again.
- **Test:** `TestAForgedVolumeGathersNoSiteOnOneDisk` in test/stolen_healer_test.go.
- **Tried to break it:** a tester of the core read the code for an honest way to such a volume, and found none. Drains, repairs and a map of 0.1.0 ran on real processes with no refusal.
- **Cost:** none in honest use. The forgery now stops repair until the map is restored, as other forgeries could already.
