# A restore took in the objects of an earlier cluster

**Fixed.** If disks of a pilot with the same cluster file and `pki` were running during a restore of all the metadata, its small objects became current, and one such disk could spoil the layout of a volume.

- **How it showed:** it was suspected from reading, and the tests reproduce it.
- **Cause:** nothing in a stripe said which cluster had written it. And a volume's sites were taken from the slots with most stripes, whoever had those.
- **Fix:** a cluster's first era has a *mark* in its low bits, which follows from the second of its founding, and a restore keeps it. Tokens, labels and verdicts already carry the era. A restore takes the mark that most nodes of two sites have,
  sets aside writes with another, and ignores such verdicts. A volume's sites are those that most of its nodes show. Such a disk never was a witness: it is not one that the map or the backup knows, and it agrees with no other.
- **Test:** `TestDisksOfAnEarlierClusterBringNoObjectsIntoARestore` in test/evidence_test.go, `TestOneDiskDoesNotDecideAVolumesSites` in internal/ops/recovery, and `TestAClusterKeepsItsMarkThroughItsEras` in internal/cluster/lineage.
- **Cost:** none. What 0.1.0 founded or wrote has no mark, and one pair of clusters in 1,023 has the same. A pilot's open uploads come back as such.
- **Tried to break it:** a second engineer, who wrote none of it, read whether a cluster's own writes can look foreign. One large site could outvote the others, so sites now vote and not nodes.
