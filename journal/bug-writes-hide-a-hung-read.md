# A disk that still wrote and read hid one hung read for a minute

**Fixed.** The node counted as sound meanwhile. No data was at risk.

- **Found by:** working out the limits of [the fix for a hung write](bug-other-calls-hide-a-hung-one.md). It was not seen on real processes.
- **Cause:** `Queue.Step` did not know which call a step belongs to. So any write's step excused the oldest call.
- **Fix:** each call says whether it may wait for a commit, and a step excuses only those: clients' and recoding's writes, and the healer's seals and deletes.
- **Test:** `TestADiskThatStillWritesHidesNoHungRead` in internal/node/queue.
- **Cost:** a read that the disk passes over for 12.5 s while it writes makes the node count as hung until it ends.
