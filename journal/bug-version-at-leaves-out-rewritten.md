# rclone left files out of a folder as it was

**Fixed.** `rclone copy --s3-version-at` left out files that had been deleted and written again within a second, and exited with 0.

- **How it showed:** 10 of 12 tiles that gdal_translate had rewritten were missing.
- **Found by:** testing S3 clients on real processes.
- **Cause:** Listings gave whole seconds. rclone merges versions and markers by date, and takes the marker for the newer in a tie.
- **Fix:** ListObjectVersions gives milliseconds. Writes that raced are in order only by their seconds, so a version is listed at least a millisecond after the one before it in its second. A page that ends reads on through that second, so the dates do not depend on paging.
- **Not chosen:** To order the milliseconds in the commit would make a hot key's writers lose more races, and would not mend what is stored.
- **What remains:** A clock that was over 10 s ahead leaves dates out of order. Ties in a second's last millisecond were [mended later](bug-listed-dates-tie.md).
- **Tests:** `TestTheDatesOfVersionsAndMarkersGiveTheirOrder` in internal/gateway/s3, and `TestVersionsAreListedWithDatesInTheirOrderHoweverTheyArePaged` in internal/meta/catalog.
- **Cost:** One more local read for most pages of versions.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
