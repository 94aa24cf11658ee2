# One site's backups stopped with no warning

**Fixed.** A site whose backup folder hung missed every backup, and the status listed nothing.

- **How it showed:** seven in a row were missed. An operator's own backup likewise hid that all sites had stopped.
- **Cause:** only the newest backup of all was judged, and an attempt that never ends records no failure.
- **Fix:** each site is judged by its own last backup. One that has never had one is judged from when the first was due, which any site records for all.
- **Test:** `TestASiteWhoseBackupsHaveStoppedIsWarnedOf` and `TestASiteThatNeverTakesABackupIsWarnedOfInTime` in internal/ops/recovery/schedule_test.go.
- **Cost:** one more field in the record of backups.
- **Tried to break it:** a second engineer, who wrote none of it, read the change and found nothing. No attack was run on it alone.
