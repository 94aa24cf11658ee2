# A backup of an earlier cluster was accepted

**Fixed.** A restore took the volumes and the S3 keys of a backup that an earlier cluster of the same name had made.

- **How it showed:** it was suspected from reading, and the test reproduces it.
- **Cause:** only the name and the number of groups were compared.
- **Fix:** a backup names the nodes' disks. If no node is on any of them, the restore stops.
- **Test:** `TestABackupOfAnEarlierClusterIsRefused` in test/evidence_test.go.
- **Cost:** a backup from before every disk was replaced needs `--accept-loss`. One of 0.1.0 names no disks, and is given away only by its missing objects.
- **Tried to break it:** a second engineer, who wrote none of it, read the change and found nothing. No attack was run on it alone.
- **A hole that was left:** the test failed now and then, since nodes counted as used only once they had a token. A cluster can take writes for seconds before that. Holding data now counts too (`TestABackupIsForeignToNodesThatHoldDataAndNoToken`).
