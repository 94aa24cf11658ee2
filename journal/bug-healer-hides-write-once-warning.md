# One healer could hide the warning for write-once data

**Fixed.** Someone who had taken over one healer could have every site erase write-once objects after the grace period, with no warning in the status.

- **How it showed:** The thief forged their deaths, and reported a longer list of made-up reprieves. All ten objects were erased, and `erasing-write-once` never showed.
- **Cause:** The gateway read only the longest of the sites' lists.
- **Fix:** It reads each site's lists side by side, each with its own readers and its own bound. What it has read is kept by the stripe and the stated length, so a wrong length spoils nothing for the other sites. A stripe whose label cannot be read still raises no warning, since every torn write is one.
- **Test:** `TestOneHealerCannotHideTheOtherSitesWriteOnceWarning` in test/forgery_test.go.
- **Cost:** A status reads up to four times as many labels while stripes are in quarantine or reprieved.
- **Tried to break it:** A second engineer, who wrote none of it, read it for a long list, wrong lengths and a flooded cache, and found nothing.
