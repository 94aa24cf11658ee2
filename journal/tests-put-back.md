# Tests that were put back

**The problem.** A review of the history found ten tests that had been loosened, some after a second reader had [called the change weaker](changed-tests.md). Others [no longer met their fault](dropped-tests.md#a-second-reading) once the ledgers had come.

**The decision.** Each gets its demand back. Where that fails, the product is fixed, or a marked test shows the bug beside the looser one.

| test | what it demands again | outcome |
|---|---|---|
| `TestRandomHistories` | No restore undoes a change that a read has shown. The lenient judge is deleted. One restore in six has every gateway down, and single links are cut too. | It needed [a fix](bug-a-read-change-is-undone.md). Seeds 1 to 29 then passed, the last nine with cut links. One needed the rule below. |
| `TestARestoreWithEveryGatewayDownLosesNothing` | The same fault, in every run of the suite. | New. It passes. |
| `TestTroubleInASitesRebuildCostsFewBytes` | Promise 5's bound with a link cut, a helper paused and a gateway killed. | The three had hidden nothing. Six runs on four seeds sent at most 2.055, against 2.115. |
| `TestNodesThatRestartOneAfterAnother…` | No byte between sites. | It needed [a fix](bug-listed-stripe-is-erased.md). |
| `TestWhatEachReleaseStoredIsRead` | No object's fragment is rebuilt. | See below. |
| `TestARestoreMissesNoVolumeOfCopies` | No spare nodes, and one copy is enough after eleven are lost. | It needed [a fix](bug-nine-nodes-close-catalog.md). The spare nodes had only kept three sites writable while two others each had a silent node. With ten lost, the last two now share a site. |
| The slow PUT, the remade bucket and the completed upload | They outlast a rollback of the ledgers too, beside that of the log's group alone. | They pass. |
| `TestASiteThatWasCutOffBeforeTheCopy…`, `TestAGroupThatReturnsToItsFirstHistory…`, `TestAnExternalEtcdGoesBack` | The ledgers go back with their group. | They pass. A second reader found that the first two had thereby lost their earlier fault, in which only the log's etcd group goes back. Each now runs both, and passes both. |
| `TestTheMapGoesBackInAnExternalEtcd` | That is noticed and restored. | New. It passes. |
| The three tests of torn writes and parts | `--lost-objects` reads the torn write, or the test fails. `abandon_after` is 10 s, since the search would leave it alone for six hours. | They pass. |

## What the strict judge still allows

The strict judge had only ever logged. Enforced, it failed seed 12: three PUTs got no answer, reads then gave 404, and minutes later `--lost-objects` gave those writes their keys.
The promises allow that, since a change with no answer may take effect later, and the search cannot tell one from a write that has lost its record. So the judge allows exactly that:
during a search, for a key that is absent and has not changed since. The old excuse also let any restore replace an object, or take a change back.

A second reader found that this could apply one PUT twice: it was read, the key was deleted, and a search brought it back. The judge of 0.2.0 refused that.
Now the write must have had no effect, and a restore must have come before anything else happened to the key. Without that last rule, random histories still found a case that only the new judge accepted.
With it, of 100,000 made-up histories both judges accepted 51,951, only the old one 3,815, and only the new one none. `TestTheJudgeOfHistoriesCatchesWhatARestoreMayNotDo` has both cases.

## The fragment after an upgrade

One run of CI had rebuilt a fragment of 128 bytes, the size of the recording's deleted object. That was never reproduced. Two causes fit: the object was [erased while it was listed](bug-listed-stripe-is-erased.md), which is fixed,
or was erased only on the nodes that had started by then. In the second case repair is right, since an unverified node that lacks a stripe may have lost it.

So the old demand has a lab of its own, in which nothing is written or freed. Each recording starts with those timers set to years, and only the ledgers' new log may be rebuilt.
A recording has fixed addresses, so its test now waits for any other on the machine.

## Tests that had failed now and then

These ran at load averages of 100 to 230 on 32 cores.

| test | finding |
|---|---|
| `TestAFailureIsRepeatedByTheCommandThatItPrints` | [A race at a simulation's start.](bug-seed-gives-two-layouts.md) |
| `TestAStallIsNotTakenForOverload` | One cause was left, [a second stall](bug-second-stall-is-overload.md). It then passed 9 runs of 9. |
| `TestRepairInTinyStepsThroughPowerCuts` | The first status after a power cut took up to 1.5 s, in which the repair could end before the second cut. Repair is now paused for that call. The cuts still meet it running, with 1.7 MB or more left, where there was as little as 0.5 in the runs that passed. |
| The same, later | It still missed its moment, and now asks the leading healer directly how much is left. Both planted bugs that rely on it are still caught. |
| `TestAnImageFromTheCLIKeeps700BytesAndIsStillFreed` | CI counted 51 rows, against 50. A stripe that meets a late node is written again, and the entry that releases the first attempt stays for a day, while the test pruned as after seven hours. A simulation with a paused rack gave the same 51 rows. The lab now prunes as after 25 hours. Its twin in virtual time keeps the seven, and `TestAnImageWhoseStripeWasWrittenAgainKeepsNoMoreAfterADay` has the late node. |
| `TestThreeSiteWritesAreRecodedToFour` | Repair's count was once 12 MB ahead of the bill, a ratio of 1.0104 against 1.01. The bill trails: while bytes flowed, two runs saw it up to 70 MB behind. Checks may still flow when recoding ends, as in one run of five. The test now compares the two once the count has stood still for 3 s, with the same limit. All five then gave 0.997. |
| The three of `internal/meta` | Not reproduced in ten runs each, with the race detector. No cause is known. |
| `TestSmallObjectsCostTheDisksLittle` | A GET now takes 1.02 accesses, against 1.2. Its PUTs' p99 is at 392 ms of 400, and was the same in three runs. |
| `TestAHugeObjectStreamsThroughLittleMemory` | One run took 222 MiB of 256. Nothing was changed. |

Two [mutants](mutation.md) of `healer/reclaim` had gone unnoticed: a page of releases that is forgotten, and a quarantine that a new leader loses. Each now fails a test.

## A second reading of other changes

The reader wrote none of these. Each is compared with 0.2.0.

| test | verdict |
|---|---|
| `TestABackupsRecodedObjectStaysThoughItsOldCopyIsFound` | It had lost its premise. `…WasSetAside` is back beside it, and records the old copy as a search does. It passes. |
| Five tests of dates, releases and parts that use `ofMembers` | As strict. Only a member can now be overtaken, so they need one to meet their race. |
| Five tests of starvation that use `ofMembers` or `asMember` | **Looser.** Their rivals ignore rounds, and the test with rivals that wait had one key and one clock. It now also has a neighbour in the cell, which passes, and a clock that is behind, which showed [a bug](bug-slow-clock-starves-a-writer.md). One gap stays: see below. |
| `TestRepairInTinyStepsThroughPowerCuts` | As strict. Both cuts must still meet a running repair, and the second must now follow progress made after the first. Repair rests for 2 s between them. |
| `TestWhatEachReleaseStoredIsRead`, with no repair | Stricter, since 0.2.0 did not look at repair there. It cannot tell a recording's own log from the new one, so rebuilding the former would pass. |
| `test/races` | As strict. Its gateways make tokens, as real ones do, and no demand has changed. |
| `TestWritesWaitForFailedWritesButNotForLateReads` | As strict. The new argument is empty, so every node is judged. |
| internal/meta and meta/fence | As strict. The erased member names the same founders as its peer, or the test would pass for the wrong reason. |
| ledger/consensus and healer/schedule | As strict. They fill in new fields. The fixed hash now also shows that one of those is left out of it. |
| The calls of each release, in rpc/protocol | Stricter: today's messages must decode too. The framing has a valid value that is not zero. |
| Who may call `Latest` | Wider on purpose, and still exact. It gives the signed topology, which those roles get when they check in. |

## Put back in 0.3.0

- `TestSpaceComesBack` counts the log again, since [the status no longer stores a segment](bug-status-stores-segments.md). It passed on three seeds.
- `TestRollingRestartFailsNoCall` allows no failed call again, whatever elections there were. It runs after the package's other tests, so that their load cannot cause one.
- The relays count what they send for the log apart, as `cross_site_log_bytes`. So the tests of an upgrade and of renewed certificates demand again that no byte of an object crosses. A batch with any object in it counts as objects'.

## Still looser than they were

| test | what it allows | why it stays |
|---|---|---|
| `TestAnUpgradeFailsNoRequestAndRepairsNothing`, `TestCertificatesAreRenewed…` | Repair of the log, also between sites. | A [bug](bug-failed-segments-cross-the-links.md), since fixed unless the writer is restarted. The upgrade may now send only what the plans need and 20 kB, where it had 227 kB to spare. One run of each sent nothing, and that upgrade was from the real 0.2.0. |
| The catalog's tests of starvation | A writer whose tries take over half a second each is tested only against members of its round. | Later rivals wait no longer than that, so they can starve it. In 0.2.0 it won by overtaking them, which was [a bug](bug-late-try-on-a-hot-key.md). |
| `TestOverloadIsRefusedQuickly…` | One order of simultaneous requests, which gives 0.98 s against 1. | Other orders take up to 1.10 s. That is a speed, and is not promised. |
| `TestAnImagesFirstBytesDoNotWaitForItsStripe` | 4.5 round trips, and not 2.5. | A lookup may wait behind another's round. The goal of 2.5 is missed, and nothing guards it. |
| The fixtures of S3, the check and recoding, and `TestBatchDelete` | The catalog has 5 minutes, and not 5 s. | A large batch can time out on a busy gateway, which the promises allow. |
