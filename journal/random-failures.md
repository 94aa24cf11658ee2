# Tests that failed now and then

**Problem.** Two runs of `.ci/run` beside other work failed in different ways, and one test could hang until CI's limit. A suite that fails at random blocks sound changes, and teaches people to run it again.

**Decision.** Find each cause, and loosen no test.

| test | cause | what was done |
|---|---|---|
| `TestTheIndexIsStreamedIntoMemoryAsFarAsItFits` | A deadlock in virtual time, and a race in the store. | Both mended: [one](bug-open-stops-virtual-clock.md), [two](bug-new-table-forgotten.md). |
| `TestOverloadIsRefusedAndShownAndEndsWithItsCause` | Requests that were let in could wait for seconds. | [The product](bug-overload-tail.md). |
| `TestABulkDeleteAndAnEmptyDiskLeaveFewOpenSlots` | An empty disk's share was left to chance. | [The product](placement.md#an-empty-disks-share-was-left-to-chance). |
| the same test, later | Of more open volumes than were wanted, gateways took those with the lowest ids, however they lay. | [The product](bug-open-slots-crowd-a-node.md). |
| `TestATurnThatWasOwedGivesWayAfterOneRun` | A data race in the test itself. | Mended in the test. |
| `TestRotInAHelperIsNeverPassedOn` | Its premise was left to placement. | [The test](changed-tests.md#a-premise-that-was-left-to-placement). |
| `TestGoingRoundBusyDisksAddsATenthToTheirWork` | The first mend of overload gave up reads whose disks had already worked for them. It failed 2 runs of 9. | [The product](bug-overload-tail.md). Then 0 of 23. |
| `TestWhatEachReleaseStoredIsRead` | A restore that had been made more careful stopped at a half-freed stripe, although the backup had its release. | The product: `TestAHalfFreedStripeThatTheBackupHasReleasedStopsNoRestore`. Then 0 of 12. |
| `TestExplainForetellsARepair` | The node that it destroyed could also hold the write's verdict. That is 3 nodes of a site's 16, so one run in five. | [The test](changed-tests.md#a-verdict-on-the-lost-node). |
| `TestABackupOfAnEarlierClusterIsRefused` | A new cluster was known only by a token that might not have reached a node yet. | [The product](bug-restore-foreign-backup.md). |
| `TestReadsThatAreLetInDuringASurgeOnFewHotDisksAreQuick` | Reads that waited for tags hid the start of the overload. | [The product](bug-tags-hide-overload.md). |
| `TestACatalogGoesBackAndTakesMoreWritesThanItLost` | Its premise was left to the number of tokens that the healers made. | [The test](changed-tests.md#more-writes-than-were-lost). |
| `TestBenchHeal`, which came near its limit | Gateways counted bytes that a failed attempt never sent. | [The product](bug-unsent-bytes-are-counted.md). |
| `TestANodeAndARackAreAdded`, likewise | Its sample of the idle links was too short. | [The gauge](changed-tests.md#the-idle-links-in-virtual-time). |
| `test/races`, `internal/meta` | Their etcd missed its deadlines beside labs. Linux may share the processors out by session, and each process of a lab is one. | `test/run` starts no lab until they have ended. Their limits are the same. |
| any simulated test | The watchdog could call the clock stopped while a goroutine had left the bubble to start a collection. | It now counts such a goroutine as running. |
| any that hangs | The limit was 4 hours, so CI ended first and printed nothing. | On 32 cores it is 25 minutes for each package, and 55 for the clusters. |

## Looked at, and left as they are

None of these has failed on a machine that ran only the suite, and each proposed cure changes a fault test's timing or limit.

| test | what would fail it |
|---|---|
| `TestAStalePieceIsRefused`, `TestPiecesInHandAreKeptWhenAHelperIsReplaced` | Repeated stalls of 4 s, which end a healer's term. They no longer run beside labs. |
| `TestAHugeObjectStreamsThroughLittleMemory` | Helpers that stall for seconds during its GET. The limit is 256 MiB, and plain runs give 214 to 246. The program is 41, the PUT's buffers 116, and the rest of the heap brings that to 190. The GET reuses 60 of those and adds 55 of pieces, so it is 245 if the PUT's other buffers are collected late. With nodes paused four times for 2 s, two runs gave 242 and 253. |
| `TestSmallObjectsCostTheDisksLittle` | Chance, by our reckoning about one run in a thousand. Five samples gave 1.12 to 1.16 accesses for a GET, against 1.2. About 0.2 is the idle cluster's, mostly the witnesses' tokens, whose number in 5 s varies. |
| `TestSpaceComesBack`, and the labs of test/recovery_test.go | A stall as long as their `abandon_after`, which is 15 s and 5 s. |
| `TestRepairKeepsToABudgetThatChangesLive/real` | A machine too slow to use 80% of the budget. Two runs used 98 and 99%. |

## Looking for more that verdicts could break

Every test in `test` and `test/races` was read for premises that a verdict can break. Then chance was helped along, in two builds that were thrown away:

| the gateways also | tests | failed |
|---|---|---|
| stored a verdict on every volume of copies | `TestExplainForetellsARepair`, and 48 simulated ones that count, damage or restore stripes | only the first |
| kept verdicts under way for as long as clients wrote | ten simulated ones that bound or forbid repair under load | none |

Beside other work, at load averages of 100 to 340 on 32 cores, every simulated test and 65 labs then passed once, `test/races` twice and `internal/meta` seven times.
So few runs can miss a test that fails one time in twenty, and missed `TestABackupOfAnEarlierClusterIsRefused`. The figures that `atMost` logs showed more: to compare them across runs found the two tests above that had not failed yet.

One case is known, and was not seen. A verdict's failed attempt is not released, so a node that alone lacks it has it rebuilt after a restart. `TestAnUpgradeFailsNoRequestAndRepairsNothing` would count those bytes.

## The tests of open bugs

Package `testing` cannot take a failure back, so a [marked test](../docs/testing.md#the-test-of-an-open-bug) runs in a copy of the test binary, and the first reports how that ended.
A copy does not share the suite's count of cores, so these tests have a stage of their own, after the rest.

## Rebuilt bytes that differ from the lost ones

`TestSeveralLossesCostWhatWasPlanned/local/rack/real` failed once in a full run, on a starved machine. Repair's total differed by 14% from what the lost nodes had used, which is three fragments, and the log did not say in which direction.
No data was lost, and no byte crossed a link. The same steps were run in simulated clusters, with seven kinds of lateness during the fill or during the repair. That showed two causes, one in each direction. Which one that run met cannot be known.

| lateness | difference | cause | what was done | then |
|---|---|---|---|---|
| Some nodes are slow during the repair. | 5 to 28% more was rebuilt. | A slow target was left with its slot already done. | [The product](bug-slow-target-loses-its-work.md). | under 1% in 10 runs |
| Some nodes are slow or paused during the fill. | The nodes used 11 to 66% more. | They still held the failed attempts of writes, which repair rightly skips. | [The test](changed-tests.md#failed-attempts-counted-as-lost-bytes) waits until those are freed. | under 1% in 10 runs |

A paused healer, gateway or helper during the repair made no difference. A target that is slow for over 5 s, with under half of its slot done, is still left, and that could fail the test on a machine that is starved enough.

## The race detector and the planted bugs, at 986c76e

The simulated clusters ran under the race detector for 93 minutes, six at a time, on a crowded machine. 147 of the 325 tests in `test` ended, with no race and no failure. 68 need real processes or were skipped for other reasons, and **110 had not ended** when time ran out.

Of the 50 planted bugs, 49 were caught at once. The other was [left to luck](changed-tests.md#a-planted-bug-that-was-caught-by-luck), and its new test caught it five times of five.

The two tests above that are near their limits are as they were. The gateway's peak comes from buffers of a PUT that are still on the shelf when its GET begins, and every way that we saw to lower it changes how all requests get their memory.

## A rolling restart that sent bytes between sites

`TestCertificatesAreRenewedAndEveryProcessRestarted` failed once in CI, at a load average of about 300 on 32 cores. Ten nodes had been called dead, and 7,976 bytes of repair had crossed.

**The deaths were true, and were not the cause.** A node takes a second to stop, and at nice 10 on a starved machine several to start. On eight cores beside ten busy loops, most restarts took 2 to 4 s, and a node was called dead only once it had been away for 5.2 s.
But all 85 fragments that CI's run rebuilt had about 148 bytes, so they were [verdicts](../docs/metadata.md#the-log-on-the-nodes), and no dead node's slot was among them.

The test restarted each node as soon as the last one listened, which is before the healer has compared it. Once the healer lags by a few restarts, none of a site's three holders of a volume of copies is verified. CI's log shows such a volume.
Each site frees verdicts in its own audit, so in a run of several minutes one lacks some that others still have. A verified holder shows that those are not lost. Without one, all three disks might be old copies, and repair is right to fetch them.

| in virtual time | deaths | bytes between sites |
|---|---|---|
| 32 nodes are each down for 6 s, one after another | 32 | 0 |
| A site has freed verdicts that another still has. Its nodes restart, each once the last is compared. | 0 | 0 |
| The same, with the site's healers paused until all have restarted | 0 | 1,692, all for verdicts that its three holders lacked |

So the test was wrong, and was [replaced](changed-tests.md#a-rolling-restart-that-did-not-wait). [The steps for an upgrade](../docs/operations.md#upgrading) wait for `healthy`, as it now does.
The same happens after a power cut of a whole site: it may fetch verdicts that it had freed, and frees them again in its next audits. That is left as it is.

The suite also ran more labs than the cores bear. An idle one takes 1.3 to 1.7 cores, and had four. It now has six, so 32 cores run five at once and not eight.

Every other test on real processes was read for a restart, pause or step that must end within `dead_after`. Those that restart nodes either set it to minutes, put them in maintenance, or demand nothing of repair's totals. `test/races` sets it to 1,000 hours, except where it wants a death or a retry.

The new form passed its one run beside the ten busy loops, in 529 s. The old form had passed its one run there too, in 305 s, so the cause rests on the table above and on CI's figures. The test in virtual time passed 22 runs of 22.
`TestAnUpgradeFailsNoRequestAndRepairsNothing` passed once beside the same loops, with no failed attempt at a write, so its [known case](#looking-for-more-that-verdicts-could-break) did not arise.

## A search after the second failure of the bulk delete

With [that fix](bug-open-slots-crowd-a-node.md), or just before it, 287 of the 291 simulated tests ran 464 times in all, at load averages of 60 to 300 on 32 cores. None failed. Most ran only once or twice, so this
can miss a test that fails one time in twenty. The newest tests of internal/gateway/s3 and internal/rpc/wire ran eight times under the race detector, and those of internal/meta four times.

These figures came nearest to their limits. None of the tests was changed.

| test | figure | runs | range | limit |
|---|---|---|---|---|
| `TestSmallObjectsCostTheDisksLittle` | accesses for a GET | 7, and 7 more readings in one cluster | 1.13 to 1.18 | 1.2 |
| `TestANodeAndARackAreAdded` | bytes on the links for each one moved | 14 | 0.005 to 0.050 | 0.075 |
| `TestAHugeObjectStreamsThroughLittleMemory` | MiB | 6 | 218 to 233 | 256 |
| `TestRepairKeepsToItsLimitFromTheMomentItResumes` | share of the limit in the first 20 s | 6 | 1.091 to 1.092 | 1.2 |
| `TestWritesGoOnAfterARackIsLostAtFourFifthsFull` | MB of room left | 7 | 17.5 to 20.9 | at least 12 |

The first is the likeliest to fail. Its idle cluster makes 587 accesses in 5 s, with a standard deviation of 44, and the limit is 3.7 of those away. So the reckoning of one run in a thousand stands.
To take the idle accesses off would steady it, but would loosen the test.

## The planted bugs, at d92f8e4

Each ran once. Of the 50, 48 were caught by the test that the list names. The two whose tests have both forms ran only in virtual time. The other two:

| planted bug | missed by | caught by | what was done |
|---|---|---|---|
| a drain leaves too few nodes to list | the five seeds of `TestTheCoreWithstandsFaults` | `TestADrainGivesWayToARepairThatCannotList`, which has no chance in it | The list now names that test. Nobody else has checked this. |
| a stale catalog read | `TestPromisesHoldUnderFaults/mbr`, which passed | `TestOneSiteCutOff`, `TestALaggingMemberCausesNoWrongAnswer` and four more in `internal/meta/catalog` | Nothing. **The fault run may have become blunter to stale reads.** Perhaps members catch up while a write stores its verdict, but that was not tested. |
