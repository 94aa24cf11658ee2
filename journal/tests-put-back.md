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
| The three of `internal/meta` | Not reproduced in ten runs each, with the race detector. No cause is known. |
| `TestSmallObjectsCostTheDisksLittle` | A GET now takes 1.02 accesses, against 1.2. Its PUTs' p99 is at 392 ms of 400, and was the same in three runs. |
| `TestAHugeObjectStreamsThroughLittleMemory` | One run took 222 MiB of 256. Nothing was changed. |

Two [mutants](mutation.md) of `healer/reclaim` had gone unnoticed: a page of releases that is forgotten, and a quarantine that a new leader loses. Each now fails a test.

## Still looser than they were

| test | what it allows | why it stays |
|---|---|---|
| `TestAnUpgradeFailsNoRequestAndRepairsNothing`, `TestCertificatesAreRenewed…` | Repair of the log, also between sites. | An [open bug](bug-failed-segments-cross-the-links.md), with a marked test. The upgrade may now send only what the plans need and 20 kB, where it had 227 kB to spare. One run of each sent nothing, and that upgrade was from the real 0.2.0. |
| `TestRollingRestartFailsNoCall` | Failed calls, after an election that nobody asked for. | A starved machine causes those. Its twin allows none, with elections of 10 s. |
| `TestSpaceComesBack` | The log's bytes. | Each call for the status stores a segment of 10 kB. The log levels off, so no promise is broken. |
| `TestOverloadIsRefusedQuickly…` | One order of simultaneous requests, which gives 0.98 s against 1. | Other orders take up to 1.10 s. That is a speed, and is not promised. |
| `TestAnImagesFirstBytesDoNotWaitForItsStripe` | 4.5 round trips, and not 2.5. | A lookup may wait behind another's round. The goal of 2.5 is missed, and nothing guards it. |
| The fixtures of S3, the check and recoding, and `TestBatchDelete` | The catalog has 5 minutes, and not 5 s. | A large batch can time out on a busy gateway, which the promises allow. |
