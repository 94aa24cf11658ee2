# Running the ledger as a role

The [engine](ledger.md) was built and nothing ran it. This entry is about what lies around it: the cluster file, the ports, how clients choose a ledger, and what the catalog does differently on one.

## Decisions

| question | chosen | instead of, and why |
|---|---|---|
| How clients reach it | As a group's members, by the router that etcd's clients have. A ledger answers etcd's probe | A second client would repeat the choice of site, the failover and the rule on when a write may be sent again. |
| The catalog's groups | Each keeps its name, and becomes a range of keys. The first one's members order the log | Stripes name their group, and every disk has the list in its stamp. So a migration changes neither. |
| The voters | All five, dealt like etcd's members | One in each site would outlast only one machine, and the promise is any two. |
| A ledger's number | A byte of its name's hash | Its place in the list would change when another is removed. |
| Reports between ledgers | One stream with no answers. An unsent one gives way to the next, and a repeat is empty | As calls, each would have had headers and an answer on a billed link, up to 1,000 times a second for each pair (not tried). |
| Checksums on values | None | Pebble and the log have their own. They would add 8 bytes to an object. |
| Listings and totals | Extra fields of etcd's range | A call of their own would need its own routing, guards and rules of access. Sent as the call's metadata, they would also have changed the reads that check a refused guard. |
| Who weighs a row | The catalog's client | The ledger would have to know S3's records. A healer can weigh only its own keys. |
| When it is full | When so many are past 90% that the rest are no majority | By the ledger in use, junk on one SSD would stop a site's writes. By the emptiest, the other four would fill and stop. |
| Noticing a ledger that is held up | It waits for an entry of its own each second, and holds its answers to probes while that is late | Its status alone would go on saying "connected" while its disk hung, since that is published by the goroutine that hangs. |
| A write at a ledger that is silent | Given up, and sent again, as soon as another is prompt | Waiting for the next copy, as with etcd. Beside a hung disk the longest request took 2.1 to 3.9 s that way, and takes 2.0 to 3.0 (virtual time, five seeds or more). |

## Figures

One run on a quiet 32-core machine, which held the whole lab and the four sites' clients: five ledgers with 4 GiB and 8 threads each, ten members of etcd, 48 nodes, TLS, and 30 ms between sites.
Commits waited for their segments. **All files were in memory, so no sync or read met an SSD.** Each figure is the worst site's. The clients ran with `GOGC=400`.

    regrow lab up --dir D --catalog ledger --nodes-per-site 12 --gateways-per-site 1 --node-capacity 30GiB --link 0 --dead-after 1h --audit-every 24h --ledger-memory 4GiB --ledger-capacity 1TB
    regrow jobs pause check --dir D      # and backup, and restate
    regrow bench catalog --dir D --images 15000000 --whole --fill
    regrow bench catalog --dir D --images 15000000 --whole --site a --commits 2500 --lookups 0 --audited 0 --checked 0      # in each site

| offered a second, by all sites | for | median, ms | 99th percentile | failed | between sites for each | cores: ledgers, clients, etcd |
|---|---|---|---|---|---|---|
| 10,000 commits | 20 s | 159 | 350 | none | 1,290 B | 10.6, 5.0, 2.9 |
| 15,000 commits | 30 s | 220 | 409 | none | 1,190 B | 13.8, 5.7, 2.5 |
| 20,000 commits | 90 s | 356 | 7,485 | **4.6%** | 1,080 B | 14.3, 7.3, 2.2 |
| 50,000 lookups | 15 s | 83 | 234 | none | 38 B | 12.6, 7.7, 2.6 |
| 100,000 lookups | 15 s | | 5,681 | **78%** | | 12.8, 10.5, 1.9 |
| 2,000 commits | 30 s | 139 | 163 | none | see below | 8.1, 3.9, 2.7 |
| and beside them 9,000 lookups | | 70 | 78 | none | | |
| and pages of 1,000 keys | | 81 | 98 | none | | |
| and pages of 1,000 folders | | 114 | 146 | none | | |

| under that last load | the longest commit | the longest lookup | failed |
|---|---|---|---|
| the log's leader is killed | 1.9 s | 1.5 s | none |
| a site's only ledger is killed | 1.0 s | 0.8 s | none |
| a site with two ledgers is killed | 2.1 s | 0.1 s | none |

- A site that is cut off, and not killed, is worse: in virtual time the longest PUT at the other sites took 3.4 to 4.3 s (five seeds), with no errors. That includes storing its stripe.
- **Both goals for rates are missed:** 20,000 commits a second with a 99th percentile under 300 ms, and 100,000 lookups. The machine's processors were nearly all busy, so this does not show what five machines would do.
  In a profile a lookup took 150 µs at its ledger, of which 30 were in the store and most of the rest in gRPC. Its client took as long.
- **Bytes between sites depend on the load,** since an entry costs kilobytes however little it holds. At 2,000 commits and 9,000 lookups the runs had 1,700 to 3,400 B for each commit. One had 10,000, probably with the first checkpoint in it.
  An idle cluster's links carry about 87 kB a second (in virtual time). A lookup that comes alone costs a whole entry.
- **An object took 102 B** of a ledger's store at 15 million, and 103 at 17.5. With random keys it was [154](ledger-store.md#figures). An image in eight parts took 241 to 265 B (150,000, in one store), since each part has a reference. `regrow plan` takes 170 and 280.
- **Overload ends with its cause, but is refused late.** With one thread for each ledger, on a busy machine, 12,000 commits a second were offered for 15 s. A quarter succeeded, and the median call took 6 s.
  Right after it, 500 a second took 155 ms and none failed. The bound of 8,192 calls suits a ledger that applies 20,000 a second, and is too large for a slower one.
- A ledger's memory peaked at 1.5 GiB. The fill took 69,000 objects a second.
- **Not measured:** 100 million objects, ten minutes at a steady rate, a real SSD, or separate machines.

What each change of the catalog gains alone, in counts:

| | in etcd | on ledgers |
|---|---|---|
| calls for a page of 1,000 folders, after its barrier | dozens, by samples | 1, which reads 1,001 rows |
| round trips to delete 1,000 keys | 35 | 4.0 to 5.1, with the segment (virtual time, six seeds) |
| a bucket's usage | seconds late, and recounted after a gap | exact |

## What went wrong

- **At first anyone with a certificate could fetch the log,** which has the S3 keys. The method was declared as a stream that flows in neither direction, and gRPC runs no interceptor before such a one. The first test of access showed it.
- **A quota stopped counting open parts** once adding them up took over 250 ms, as with 1,000 uploads and a ledger in another site. A review showed it. The count now goes on, while writers use the one before.
- **A page of large records could never be listed,** since it passed what one transaction may visit. It now ends at 16 MiB.
- A wrong guess: lookups seemed to wait for others' segments, at 172 ms instead of 90, and a way round that was written. But only the benchmark's did. Gateways' reads do not wait for the archive.

## The existing simulations on ledgers

`REGROW_TEST_STORE=ledger` ran those of s3, gc, outage, overload, status, security and topology, without the ones that take over 40 s. 153 passed and 21 failed. Those of status, s3, topology and outage ran before the log was archived, with verdicts still on.

Each was then read with its failure, and run again on one seed, as was one more that had failed since. **Adapted** means that it passed with only the change in the last column, made for that run alone.
In those runs, to erase the catalog was to erase all ledgers too. It showed three faults: two are fixed ([late nodes](bug-slow-site-fails-writes.md), [a healer's fence](bug-healer-fences-ledgers.md)), and so is [the third](bug-lost-records-stay-lost.md).

| test | what it demands for a client | do ledgers keep that? | when the old code goes |
|---|---|---|---|
| `TestAFewLostObjectsAreNamedAndBroughtBack` | Objects whose records are lost are named, and come back. | **No.** They are named, and the remedy is refused. | Keep. That bug has since been fixed. |
| `TestAHealerNeitherErasesNorHidesLostObjects` | A healer's forgeries neither erase nor hide them, and they come back. | **In part:** all but the last. | The same. |
| `TestAnUnusualAmountStopsTheErasing` | Many lost records stop the erasing until an operator acts, and they come back. | **In part:** all but the last (adapted, without the restore). | The same. |
| `TestAWriteOnceKeyThatIsPointedAtOtherBytesRaisesAWarning` | A forged write-once record raises a warning, whose remedy saves the true object. | **In part:** the warning only. | The same. |
| `TestAProcessThatFallsSilentAmongLateOnesIsNotCalledHealthy` | Late nodes are healthy, and a silent one among them is not. | Yes, since the fix. The status said that no write was taken. | Keep as it is. |
| `TestBackdatedTokensHaveNoRestoreRepeatAnOldDelete` | A healer's forged fence and dates undo no write. | Yes, since the fix: it can write neither. | Drop, for `TestAHealerCannotFenceTheLedgers`. |
| `TestATokenWithAForgedDateUndoesNoDeleteInARestore` | A forged token and a rollback undo no delete. | Yes. There are no tokens. It waited for a fence that ledgers do not need. | Drop, for that and `TestARollbackOfAllTheMetadataAtOnceIsUndone`. |
| `TestAForgedCodeErasesNoLostObject` | A forged volume record erases no lost object. | Yes (adapted). | Keep. Start the gateways before it deletes rows, since no change is archived without one. |
| `TestOrdinaryGarbageInAWriteOnceBucketGoesWithNoWarning` | Garbage there raises no alarm, and goes after its grace period. | Yes. It went 119 to 124 s after the abort, and the period is 120. The test's count began 4 s late. | Keep. Count from the abort. |
| `TestASlowPutOutlastsTheRepairOfItsStripes` | A slow PUT succeeds although its stripe is repaired meanwhile. | Yes (adapted). Segments were rebuilt too: 52 fragments, not 4. | Keep. Wait for the stripe's bytes, and not for a count. |
| `TestDisksThatFailAreRebuilt` | Failed disks are noticed and rebuilt, with no client at work. | Yes. It passed here. The log of its failure shows that a write met the disks, and that their slots had moved within the 4 s. That was probably a segment. | Keep. Accept "healthy" once the slots have left the node. |
| `TestForgedFragmentsStopNoRestore` | A node's junk stops no restore. | Yes (adapted). | Keep, without the count of objects from fragments. |
| `TestARestoreBringsBackNoPutThatWasToldToSlowDown` | A refused PUT never appears. | Yes (adapted). | Keep. Name no backup file. |
| `TestCopiesThatMissedADeleteAreSetAsideByARestore` | A deleted object stays deleted, although some copies missed that. | Yes (adapted). | Keep, and demand that nothing is set aside. |
| `TestARestoreKeepsAWriteWhoseVerdictWasFreedBeforeAnEarlierOne` | The later of two overlapping PUTs wins after a restore, with skewed clocks. | Yes (adapted). | Keep, without the wait for verdicts. |
| `TestTheLongestKeysAndHeadersAreCopiedAndRestored` | As its name says. | Yes. It passes now. | Keep. Erase the ledgers too. |
| `TestAFailedOrReplacedPartLeavesItsSiblingsAlone` | Parts that share a stripe stay whole, also through a restore. | Yes. It passes now. | The same. |
| `TestTheStatusNamesALittleUsedGatewayThatReachesNoMember` | As its name says. | Yes. It passes now that the gateway is barred from the ledgers too. | Keep as it is. |
| `TestAnImageWhosePartsComeTogetherKeeps550Bytes` | An image costs the catalog little. | Not as it counts: 10 rows and 1,311 bytes, with no bundles. On the SSD it is [under 270](#figures). | Replace with a bound on the store's bytes. |
| `TestAVerdictOutlastsAnOlderOrphan` | An orphan does not undo a later delete in a restore. | By design, since a replay reads no orphan. Not run. It counts verdicts. | Replace: orphan, delete, erase, restore, and demand 404. |
| `TestTheAuditFindsAMissingCopyOfAVerdict` | What a restore needs does not dwindle unseen. | **Not shown.** It finds no verdict to spoil. | Replace with the same for a segment or a checkpoint's piece. |
| `TestTheStatusSaysWhenVerdictsPileUp` | Records that pile up on the nodes raise a warning. | Yes. It passes now, and the log has `log-untidy`. | Keep while a migrated cluster has verdicts to free. |

`regrow bench faults --catalog ledger` found no breach with seeds 9 and 10 before the log was archived, nor in three runs of seed 9 after.
