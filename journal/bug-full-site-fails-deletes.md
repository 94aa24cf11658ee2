# One site's full disks failed every delete

**Fixed.** When other files had taken the last byte of one site's disks, every delete in every site got 503 after 9 s, and was made all the same. The status said that deletes go on.

- **Found by:** A tester of the core, on real processes, with a small file system for each node.
- **Cause:** To store a [verdict](verdicts.md), gateways took no notice of full disks, since nodes keep room for verdicts. But that room holds only against the node's own writes. Every volume that they tried had nodes in that site.
- **Fix:** A node now says when it is **spent**, which means that it would refuse a verdict too. A site with too few other nodes counts as out for verdicts, and a healer opens a volume on the other three.
  If [no three sites are left](bug-crowded-disks-refuse-deletes.md), the delete is refused before it is made, and the status says so.
- **Test:** `TestDeletesGoOnWhileOneSitesDisksHaveNoByteLeft` and `TestADeleteThatNoThreeSitesCanRecordIsNotMade` in test/placement_test.go, and `TestWhereVerdictsGoWhenDisksAreFull` in internal/cluster/placement.
- **Cost:** A node's answer to a poll has a new field, which 0.1.0 ignores. A site's view cannot have one, so it lists a spent node as both full and leaving. Those verdicts are on three sites, as during an outage.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and ran its verdicts on three sites only by way of read-only disks. The author reran the first case, on file systems that were really full.
