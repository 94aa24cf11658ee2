# A full archive of tiny disks refused deletes until its log was tidied

**Fixed.** With nodes of 8 MiB and keys of 960 bytes, deletes got 503 after about 400, even one of a large object. And an archive that had been emptied could stay full for a minute.

- **Found by:** reading what [an earlier fix](bug-log-fills-a-full-archive.md) left, and then a simulation. The second was seen once in an attack on that fix, and a simulation repeats it with no object at all.
- **Cause:** the log was tidied once a minute, however little room it had. Until then it is a dozen whole copies, and nodes keep as much again from clients.
- **Fix:** once the log has grown, the ledger that tidies asks a gateway whether the archive is full. If so, a round is due whenever the files have gained 0.5% of the smallest disk, or 4 MiB.
- **Tests:** `TestAFullArchiveOfTinyDisksDeletesWithoutWaitingToBeTidied` and `TestTheLogAloneKeepsNoArchiveFull` in `test/sim/replay`.
- **A changed test:** `TestAFullArchiveGoesOnMergingItsLog` must first use the room up, which deletes no longer do. So it keeps that ledger from the gateways until then. Its checks are the same.
- **Cost:** up to two small calls a second from one ledger, within its site. A full archive lists and merges its log more often. One answer has a new field.
- **Not tried:** an archive that 0.2.0 filled may have kept only 3% of each disk. If a checkpoint needs more than that, its log cannot be pruned until something gives room.
