# The manual's way to erase old versions brought objects back

**Fixed.** If `rclone backend cleanup-hidden`, which the manual advised, was interrupted, deleted objects became current again for good.

- **How it showed:** After Ctrl-C and a clean second run, 1 or 2 of 24 deleted objects were back.
- **Found by:** testing S3 clients on real processes.
- **Cause:** rclone erases a marker before the versions under it. Each answer was right, and S3 gives the same.
- **Fix:** docs/versions.md has a short script that erases the markers which hide objects last, and stops at the first error.
- **Not chosen:** To refuse a marker's erasure while versions lie under it would take away S3's way to undelete.
- **Tests:** [Lifecycle rules](lifecycle.md) have since replaced the script. `TestRulesThatAreStoppedAnywhereBringNothingBack` stops them after each delete.
- **Cost:** The script erases one version at a time, and needs boto3.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
