# A disk that still read could hide a hung write for a minute

**Fixed.** No data was at risk.

- **Found by** a review of changed tests. The [fix for cached reads](bug-cached-reads-hide-a-hung-disk.md) had replaced its marked test by one in which the probe hangs too. It was not seen on real processes.
- **How it showed:** one call hung, and reads went on, the probe's among them. After 30 s the queue reported no stall. A file system that is frozen, or whose journal is stuck, would look like that.
- **Cause:** any later call that ended excused the oldest, for a minute. That minute is meant for a long commit or a long line, but it was given whether or not those advanced.
- **Fix:** the queue notes when the oldest call last ended, or a step of a commit. Calls that overtake excuse only the 10 s after that.
- **Not chosen:** to shorten the minute, which would take a long commit on a slow disk for a hung one.
- **Tests,** in internal/node/queue: `TestSlowReadsFromThePageCacheHideNoHungCall` is back as it was, and `TestADiskThatStillReadsHidesNoHungWrite` adds the probe. Both failed before.
- **How it was attacked:** a commit of 30 s and a line of 32 s, both overtaken by a probe every second, show no stall. Each has a test.
- **Cost:** a single call that takes over 12.5 s while nothing is written makes a busy node count as hung until it ends. On a quiet node it already did.
- **Not covered:** one hung read on a disk that goes on both writing and reading still counted only after a minute. That is [fixed too](bug-writes-hide-a-hung-read.md).
