# A backup lost packed objects if a site was on new disks

**Fixed.** Objects that no client had touched got 503, and their pack was erased after the grace period.

- **Found by** a test of recovery on real processes.
- **Cause:** a record [followed](bug-backup-loses-packed-objects.md) no copy that a site lacked, since that looks like an unfinished write.
- **Fix:** it follows such a copy if its original is gone, and no other copy is in every site. The search does the same.
- **Test:** `TestABackupFollowsPacksThatASiteOnNewDisksLacks` in test/sim/replay.
- **Cost:** one more listing for each stripe whose copies a site lacks.
