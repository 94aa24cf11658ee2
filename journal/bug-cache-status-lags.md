# `cache status` shows 0 B just after a fetch

**Open.** The room that a disk cache uses is reported some seconds late. The data is in the cache all the same.

- **How it showed:** A fetch held 2.4 MB. The status said 0, and 2.4 MB ten seconds later.
- **Found by:** [a check of the release](release-check.md).
- **Cause:** The figure is a sample, which is taken every few seconds.
- **Test:** `TestTheCachesStatusCountsWhatWasJustFetched` in test/sim/traffic.
- **What a fix needs:** The cache must count its bytes as it stores them. No fix was tried.
