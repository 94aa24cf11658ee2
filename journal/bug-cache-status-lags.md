# `cache status` showed 0 B just after a fetch

**Fixed.** The room that a disk cache uses was reported some seconds late. The data was in the cache all the same.

- **How it showed:** A fetch held 2.4 MB. The status said 0, and 2.4 MB ten seconds later.
- **Found by:** [a check of the release](release-check.md).
- **Cause:** The figure was an estimate from 64 sets, which were read every five seconds.
- **Fix:** The cache counts slots as it takes them. The estimate replaces that count only if those sets are not as this process left them: after a restart, or if the disk has lost something.
- **Test:** `TestTheCachesStatusCountsWhatWasJustFetched` in test/sim/traffic.
- **Cost:** Each write counts its set's tags twice.
