# A disk of another cluster of the same name was taken for the node's own

**Fixed.** A node started on a disk from another cluster with the same cluster and node names. It took that cluster's fragments for garbage, and mixed its own in.

- **How it showed:** on real processes the other cluster's data was quarantined, which ends in erasing. Nothing in the running cluster was harmed.
- **Cause:** a folder recorded only names.
- **Fix:** a node marks its folder with an empty file, `authority-HASH`, and refuses one that has another authority's mark. A disk of 0.1.0 is marked at its first start. An earlier cluster that was run from the same `pki` folder has the same authority, and its disks are still taken, though a restore [sets their objects aside](bug-restore-takes-foreign-disks.md), as [recovery.md](../docs/recovery.md) says. A node that is given an etcd member's folder is not refused: the two share no file, and neither erases the other's.
- **Test:** `TestADiskOfAnotherClusterOfTheSameNameIsRefused` in internal/node/stamp_test.go.
- **Cost:** one more file in a node's folder, which 0.1.0 ignores. To replace the authorities now takes one more step, which the node's error names: remove that file.
- **Tried to break it:** A second engineer, who wrote none of it, read the change against its cause, and found nothing.
