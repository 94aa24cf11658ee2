# A disk that still writes and reads hides one hung read for a minute

**Open.** The node counts as sound meanwhile. No data is at risk.

- **Found by:** working out the limits of [the fix for a hung write](bug-other-calls-hide-a-hung-one.md). It was not seen on real processes.
- **Cause:** `Queue.Step` does not know which call a step belongs to. So any write's step excuses the oldest call.
- **Test:** `TestADiskThatStillWritesHidesNoHungRead` in internal/node/queue is marked.
- **What a fix needs:** each call must say whether it waits for a commit. No fix was tried.
