# Reads from the page cache can hide a hung disk for a minute

**Open.** A hung disk should show within seconds. It takes a minute longer if clients' reads go on from the page cache, and some of them take over a millisecond, as on a busy machine.

- **Found by** reading the code. A test of the disk's queue shows it. It was not seen on real processes.
- **Cause:** the queue takes any call of a millisecond for the disk's progress. Reads that need the disk hang too, and once 32 have, no read begins and the stall shows.
- **Test:** `TestSlowReadsFromThePageCacheHideNoHungCall` in internal/node/queue.
- **What a fix needs:** to know which calls have reached the disk. A shorter limit on the oldest call would have overloaded disks replaced. No fix was built.
