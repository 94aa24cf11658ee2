# A volume that only one site still had was dropped

**Fixed.** After nine disks and the map were lost, a restore dropped a volume of copies as forged, and its objects gave 503 for good.

- **How it showed:** "volume 18 is not in this gateway's map", after a restore that succeeded.
- **Cause:** one site's word was never taken for a volume, since a node can have its neighbours store anything.
- **Fix:** such a volume is kept if a record of the catalog or the backup names it. If those were lost too, and enough disks elsewhere are empty to explain it, the restore stops;
  with `--accept-loss` it keeps the volume. A volume that the old map or the backup has is kept although no slot of it is seen. With a sound map, a volume whose every node is silent or emptied stops the restore.
- **Test:** `TestARestoreOfTheMapKeepsAVolumeThatOneSiteHas` and `TestARestoreMissesNoVolumeOfCopies` in test/evidence_test.go.
- **Cost:** if there is such a volume, the restore reads the records once more.
- **Tried to break it:** a second engineer, who wrote none of it, read the change and found nothing. No attack was run on it alone.
