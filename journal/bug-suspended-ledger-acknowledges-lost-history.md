# A ledger whose clock stood still could acknowledge a lost history

**Fixed.** A ledger's machine was suspended while it stored a segment. Most of the others lost their disks meanwhile, and went on from the archive. It woke, and acknowledged a write that they lacked.

- **How it showed:** in a test in one process, whose other ledgers go on without their usual wait. No real machine was suspended.
- **Found by:** reading.
- **Cause:** `confirmHistory` took a majority's word from the last second by its own clock, and those who go on wait 2 s by theirs.
- **Fix:** a segment or a deposit counts only once a majority have vouched for the log after it was stored. Any of them that loses its disk later finds it. They vouch in answer to a poll (`Machine.Reaffirm`), or for a new entry, whichever comes first. The poll needs no etcd, and the entry also serves a standby.
- **Since replaced:** [tokens](log-tokens.md) have taken the place of the poll, and of its cost.
- **Tests:** `TestALedgerWhoseClockStoodStillAcknowledgesNoLostHistory` and `TestASegmentIsConfirmedWithoutEtcd`.
- **Cost:** each change takes one more round trip between sites. Deleting 1,000 keys took 4.6, and takes 5.6. Each segment costs an empty entry. Under steady load a segment repeats the entries of the one before, which is still being confirmed, so short segments hold up to twice the bytes.
- **A changed test:** `TestSmallObjectsCostTheDisksLittle` takes the least time of a commit off a PUT's 99th percentile. That time now has two round trips, and the limit for the rest is the same. `TestALoneWriteWaitsForOneSegment` is unchanged, but its etcd has no delay, so it does not show the cost.

## Attempts that failed

- **To confirm before the next segment begins.** A change that had just missed one then paid twice, and three simulations missed their limits.
- **The poll of reads,** on paper. It asks only where logs end. Ledgers that have gone back, and have yet to open an epoch, contradict nothing.
- **A fence on the nodes,** on paper. It would save the round trip, but nodes would have to keep it on disk, and every write of the log would have to carry it.
