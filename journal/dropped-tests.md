# The tests of verdicts and of the old restore

When [the ledgers' log](ledger-archive.md) replaced verdicts, each test that demands something for a client had to keep that demand. This lists what was changed or dropped.
One tester who wrote none of this compared the tests' names with these tables. Another [read the changes](#a-second-reading).

## Carried over with the same demands

Most tests of test/sim/restore, metadata and gc, and of their labs, changed only in their premise. To erase a catalog group, or start it on an old copy, now does that to all the ledgers and to their log's group. Nothing waits for the catalog's fence, or for verdicts to be freed.
Tests with "verdict" in their names were renamed. `TestAnErasedGroupAnswersNothing`, `TestOnlyAGroupWithNoStampAndNoRecordsIsBlank` and `TestAWriteDoesNotOutliveItsBucket` moved to other files.

## Changed

| test, by its old name | change | why |
|---|---|---|
| `TestAnUnusualAmountStopsTheErasing` | The ten doubtful keys are also deleted. | A loss with no delete now gets its key back. |
| `TestRandomHistories`, `...OnLedgers` | One test, with both sets of faults, broken-off restores and searches for lost objects. No backups, and no fork. An aborted upload may never be open again. | Ledgers cannot fork. |
| `TestARestoreThatIsRunAgain...` (two) | The run that is broken off seeks lost objects. | Nothing else has steps for each group. |
| `TestARestoreThatStopsInALaterGroup...` | The first run must succeed. | It reads no object. |
| `TestAVersionThatWasSetAside...`, `TestCopiesThatMissedADelete...`, `TestACatalogGoesBackAndTakesMoreWritesThanItLost` | No deleted or replaced version is expected in `regrow-set-aside`. | The log knows of those. |
| `TestARestoreKeepsWhatItDisplaces` | The first version's record is lost before the key is written again. | The same. |
| That last rollback test, `TestACatalogGoesBackBetweenTwoTokens`, `TestARollbackThatLosesNoToken...`, `TestARestoreNeverWidensAccess`, `TestKeysStillWork...` | The right answer may come in the place of a fence, a 503 or a key to confirm. | Ledgers catch up by themselves. |
| `TestABucketThatALostHistoryDeleted...` | The bucket is made again. | Its delete is no longer lost. |
| `TestOneSiteCannotFenceAGroup`, `TestHealersAloneFence...`, `TestARestoreLiftsAFence...`, `TestAHealerStopsNoOtherSitesClients` | They aim at the map. The last still fails, and [stays marked](bug-healer-stops-writes.md). | Only that has a fence. |
| `TestARestoreEndsTheGap...`, `TestAMergeSetsNothingAsideThatWasDeletedAndFreed` | One plain test, `TestARollbackLeavesNoGap...`. | No gap arises. |
| `TestAMergeKeepsTheWinner...`, `TestAnInterruptedRestore...`, `TestAPutThatOutlastsAMerge...` (two) | The loser gets 412, reads go on, and the healers start before the search. | It closes nothing, and must write. |
| `TestARestoreOutlivesNodesAndResumes` | **Weaker:** the second run may read stripes again. | What was revived stays, and nothing else is kept. |
| `TestATrustedBackupBringsBack...`, `...ItsChecksumWithoutAVerdict`, `TestOneNodesForgedCopies...`, `TestAVerdictOutlastsAnOlderOrphan` | They use `--lost-objects`. | Only that reads labels. |
| `TestNewSettingsAreBackedUpAtOnce...`, `TestTheClusterTakesItsOwnBackups`, `TestABucketAndAnUploadThatEnded...`, `TestBackupsAreOn...` | The same comes back with no scheduled backup. An old schedule must parse. | There are none. |
| `TestForgedRecordsErase...`, `TestOneHealerCannotHide...`, two in sound_group_test.go | A gateway's certificate forges the records. | Ledgers refuse a healer that, also in simulations. |
| `TestARestoreKeepsAWholeWriteOverAHalfWrittenCopy` | The record is lost, and sought. | A replay repeats the recoder's commit. |
| `TestARestoreDoesNotFreeWhatEmptyDisksLack`, `TestASoundGroupKeepsTheRecordsOfLostObjects` | The gateways run. With a sound map the restore may go on, and every object must then be read. | Ledgers need one. The first showed that the map was rebuilt without two sites' disks, which is fixed. |
| `TestARestoreMissesNoVolumeOfCopies` | **Weaker:** ten of the twelve holders are erased, and not eleven. | Ledgers want two sites' word on the end of the log. Ten are what is promised. |
| `TestEmptyDisksThatHealersTookInAreNoWitnesses` | With a sound map, the first restore may go on. | It gives up no record. |
| `TestDisksFromAnEarlierClusterFenceNothing` | Simulated. In the first round the disks keep only their tokens. | Every cluster now leaves a log on them. |
| Those in [this table](ledger-role.md#the-existing-simulations-on-ledgers) | As it says. | |
| The tests of keepalive_test.go and socket_linux_test.go | A ledger holds its answer back, in the place of a verdict. | |
| `TestDeletesOfAbsentKeysDoNotFillACrowdedGroup`, `TestWhatFreesNothingWritesNothing...` | They count rows, and allow the key's cell. The first is now simulated. | Cells are a fixed number, and keep a lost object from undoing the delete. |
| `TestADeleteThatFindsNoRoom...`, `TestABucketThatExistsIsToldSo...` | `TestNodesWithNoRoomForTheLog...` | On ledgers the second demand was broken, and is fixed. |
| Counts of objects kept, gone or taken from a backup | Left out. The objects are still read. | The report has none. |

## Dropped

| tests | why | what holds the demand |
|---|---|---|
| `TestAWholeWriteWithNoVerdictFollows...` | It demanded that a write which was never committed becomes current. | `TestARestoreKeepsWhatWasReadBeforeItsVerdict` |
| `TestOneNodesForgedVerdictsMisleadNoRestore` | The log is encrypted and authenticated. | test/sim/replay/files_test.go, and `ledger/archive` |
| `TestBackdatedTokens...`, `TestATokenWithAForgedDate...`, and the fence's three on pauses and restrictions | The catalog has no tokens. | `TestNeitherAHealerNorAGatewayCanFenceTheLedgers`, `TestARestoreNeverWidensAccess` |
| `TestVerdictsStayBounded...`, `TestTheStatusSaysWhenVerdictsPileUp`, `TestVerdictsWaitForTheBackups...`, three of `reclaim` and one of `witness` on freeing them | No verdicts. | `TestTheLogStaysBounded...`, and test/lab/release for old ones |
| `TestDeletesGoOnWhenManyWritersHaveFilledATinyCatalog` | etcd refused all writes at its quota. A ledger does not stop at its `capacity`. | `TestDeletesGoOnWhenMostLedgersAreFull` |
| The rest of the catalog's verdict, restore and rollback tests, and those of `receipts` | They tested deleted code. | `TestAllThatWasAcknowledgedOutlivesAllTheMetadata`, `TestARollbackOfAllTheMetadataAtOnceIsUndone`, test/sim/restore |
| `TestWhatABucketOutlives`, and `recovery`'s on verdicts, witnesses, listings and versions | The same. | `TestWhichObjectsSomeWritesMake`, `TestALostObjectUndoesNothingThatAClientWasTold` |
| Five on the schedule of backups, and one on their folder in systemd | No schedule. | |

## A second reading

This covers every change since 91397210 to test/lab, and to restore, metadata, gc and security in test/sim. It does not cover the unit tests.
Most demands for a client are kept: the right bytes, a 404 for what was deleted, and a 403 for what was revoked. Those on aborted uploads and on keys after a restore are stricter. These are not as strict:

| test | verdict |
|---|---|
| `TestARestoreMissesNoVolumeOfCopies` | **Weaker, as the product is.** One copy used to be enough for a restore, and now two sites must have the log. The promise of ten nodes is still tested at its edge. No test says what a restore does at eleven. |
| `TestAnUpgradeFailsNoRequestAndRepairsNothing` | As strict for clients: no request fails, and no byte of an object is rebuilt. **Weaker for the links:** none could cross, and now as many as were rebuilt of the log, and 20 kB. That left about 227 kB to spare, and nothing bounds the log's part. |
| `TestARestoreKeepsASlowPut...`, `TestARestoreTakesTheLaterBucket...`, `TestASiteThatWasCutOffBeforeTheCopy...`, `TestAnExternalEtcdGoesBack`, half of `TestARestoreDoesNotReopen...` and of `TestAGroupThatReturnsToItsFirstHistory...` | **A milder fault.** They take back only the log's etcd group, so the ledgers lose nothing. The two on the later bucket and the reopened upload passed once with the ledgers taken back too. No test takes back the map in an external etcd. |
| `TestATornWriteDisplacesNothingWhile...`, `TestATornPartDisplacesNo...` | **Their restore no longer reads the torn write.** They need `--lost-objects`, and passed once with it. |
| `TestAWriteWithNoVerdictThatABackupCaught...` | Its premise is gone. It is now two plain PUTs and a restore. |
| `TestNewSettingsAreRestored...` | **Lost:** that a backup under another root key is refused, with that cause. `migrate` still reads backups, and no test names that error. |
| `TestARestoreNeverWidensAccess` | As strict on access. It no longer asks that `/healthz` fails meanwhile. |
| `TestWhatEachReleaseStoredIsRead` | Nothing bounds repair after an upgrade from 0.1. Its stand-in shows only that a node's store reads each fragment. |
| `TestRandomHistories` | It no longer restores with every gateway down. Its judge still lets a restore undo an unanswered change that a client has read, which the outside check does not. |
| `TestEmptyDisksThatHealersTookIn...` | It hid [a fault](#what-the-reading-found), since it let the restore succeed with no map and counted only 404s. It now demands the refusal again, and reads every object. |

The promises excuse less than before about rollbacks and restores. In these points they promise less:

- A restore needs running gateways, and no longer promises to read nothing twice. A backup cannot stand in for a lost piece of the log.
- An object whose record was lost mostly returns in `regrow-set-aside`, if the cluster deletes steadily. A trusted backup used to give it its key.
- An upgrade rebuilds "no object", where it rebuilt "nothing".
- With five sites or more, a stolen healer's certificate can take over another site's share and erase it, with no grace period for write-once stripes.
- A full etcd group stopped reads, which is [fixed](bug-full-log-group-stops-reads.md).
- Promise 3 now assumes that the nodes are not rolled back with the metadata. That was always beyond the tolerances.

The README cited 100 random histories that ran on the deleted restore. [On ledgers](random-histories.md#on-ledgers) 32 are recorded, all from before `--lost-objects` and packing.

## What the reading found

**The search for lost objects revived a write whose `If-Match` had failed.** That is [fixed](bug-lost-records-stay-lost.md#a-write-whose-condition-had-failed).

**Objects stayed unreadable although their disks were back, and a restore left a map that could not be loaded.** Both are [fixed](empty-witnesses.md#two-sites-on-new-disks).
