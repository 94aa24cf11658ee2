# Write-once garbage stayed if healers restarted often

**Fixed.** If a site's healers restarted more often than `grace_period`, the garbage of write-once buckets was never freed there.

- **How it showed:** After four grace periods one site held 0.5 MB, and the one whose healers restarted still 3.5 MB.
- **Cause:** A reprieve's time was counted only in the healer's memory. It cannot be kept in the map, where a thief could forge it.
- **Fix:** Each healer saves its reprieves in its own folder, every 1/32 of the grace period or ten minutes, and within a second if a stripe comes alive again. A file that is lost, torn or of another cluster only begins the periods again.
- **Test:** `TestGarbageInAWriteOnceBucketGoesAlthoughHealersRestartWithinEachGracePeriod` in test/reclaim_test.go, and `TestReprievesOutliveARestartUnlessTheyWereRevokedOrTheFileIsBad` in internal/healer/reclaim.
- **Cost:** A new file, `reprieves`, of 34 bytes for each reprieve and 71 MB at most. 0.1.0 ignores it.
- **Tried to break it:** A second engineer, who wrote none of it, read it for a file that is stale, torn or of another cluster, and for a stripe that is revived meanwhile, and found nothing.
