# A node whose disk had hung could count as back

**Fixed.** On a starved machine a node with a hung disk could count as up again for some seconds, so repair waited for it.

- **How it showed:** once, in a run of faults, a disk that had hung for 25 s counted as back for 2.5 s. A test of the queue gives the same.
- **Cause:** any call that took a millisecond counted as the disk's progress. The node's probe makes one each second that reads nothing, and in a starved process it takes that long.
- **Fix:** a probe that reads nothing is no progress. Clients' reads from the page cache can still hide a hung call if they take a millisecond, for a minute at most. That needs nearly all reads to be cached: the others hang too, and once 32 have, no read begins.
- **Test:** `TestAProbeThatReadsNothingHidesNoHungCall` in internal/node/queue/queue_test.go.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, read the change against its cause, and found nothing.
