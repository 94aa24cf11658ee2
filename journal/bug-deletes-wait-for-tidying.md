# A full archive of tiny disks refused deletes until its log was tidied

**Open.** It is now rarer: see the end. With nodes of 8 MiB and keys of 960 bytes, deletes got 503 after about 400, even one of a large object. And an archive that had been emptied could stay full for a minute.

- **Found by:** reading what [an earlier fix](bug-log-fills-a-full-archive.md) left, and then a simulation. The second was seen once in an attack on that fix, and a simulation repeats it with no object at all.
- **Cause:** the log was tidied once a minute, however little room it had. Until then it is a dozen whole copies, and nodes keep as much again from clients.
- **Fix:** once the log has grown, the ledger that tidies asks a gateway of its site whether the archive is full. If so, a round is due whenever the files have gained 0.5% of the smallest disk, or 4 MiB.
- **Tests:** `TestAFullArchiveOfTinyDisksDeletesWithoutWaitingToBeTidied` and `TestTheLogAloneKeepsNoArchiveFull` in `test/sim/replay`.
- **A changed test:** `TestAFullArchiveGoesOnMergingItsLog` must first use the room up, which deletes no longer do. So it keeps that ledger from the gateways until then. Its checks are the same.
- **Cost:** up to two small calls a second from one ledger, within its site. A full archive lists and merges its log more often. A request and its answer each have a new field. While that site has no gateway, rounds stay a minute apart.
- **[Still open](bug-old-full-archive-cannot-prune.md):** an archive that 0.2.0 filled may have kept only 3% of each disk. If a checkpoint needs more than that, its log cannot be pruned until something gives room.

## What is left

The first of those tests failed in a run of the whole suite, and then in 5 of 147 repeats. Those had their deletes back after 5 to 70 s more. It is marked, with its demand unchanged.
By reading, a log that is refused grows no more, so `outgrowsRoom` calls no round until the minute is over. A refused segment should make one due too. That was not tried.

**A trace does not bear that guess out.** With the seeded scheduler it fails for 5 of the seeds 1 to 24 at 656f8f6f, and for 3 of the seeds 1 to 18 at 5a7203ad: 3, 11 and 16. In those three a round was under way all the time, so none was lacking.
It was storing one merged segment, and had not ended when the deletes were refused. With seed 3 it failed in the end, because a node of the chosen volume had no room. The others were still waiting when the test ended. Meanwhile the log grew by 0.5 to 1.6 MB.
So the place to look is why a gateway takes so long to store or refuse a merged segment in an archive that has just filled. `chooseFrom` waits there for the healers' news. That was not followed further.
