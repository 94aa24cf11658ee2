# Reads from the page cache could hide a hung disk for a minute

**Fixed.** A hung disk should show within seconds. It took a minute longer if clients' reads went on from the page cache, and some of them took over a millisecond, as on a busy machine.

- **Found by** reading the code, and then a test. It was not seen on real processes.
- **Cause:** the queue took any call of a millisecond for the disk's progress.
- **Fix:** the node's probe reads past the page cache at least every 5 s, and a call that overtakes a probe is no progress. Those before it still are, so a long queue is no stall.
- **Tests:** `TestSlowReadsFromThePageCacheHideNoHungDisk` in internal/node, and `TestAProbeBehindALongQueueIsNoStall` in its queue. The first replaces a test of the queue alone, which had no probe. It asks for 24 s of stall after 30, where that asked for 10. That test [is back too](bug-other-calls-hide-a-hung-one.md).
- **Cost:** one access every 5 s on a busy disk.
