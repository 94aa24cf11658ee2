# Suspicions about repair and the status

Each came from reading the code. The first six were all real, and are mended.

| suspicion | finding | test |
|---|---|---|
| `regrow check` misses a large unreadable object during a heal. | **Real, mended.** A move in any of the object's volumes used up one of its three looks, and then it was left out. At the last look it is now judged by the stripes whose volumes did not move. | `TestALargeUnreadableObjectIsFoundWhileItsOtherVolumesHeal` |
| Repair fails a slow PUT that could be rebuilt. | **Real, mended.** Every uncommitted stripe of a failed batch was buried, also if its helpers were only silent. Such a stripe now delays the swap as a live one does. It is buried only after eight attempts in a row, since it may be garbage, and the PUT then gets an error. | `TestAStripeIsNotBuriedAtOnceForSilentHelpers` |
| A node is dead at three quarters of `dead_after`. | **Real, mended.** That was so if another died, to rebuild them together. By default it took a node for dead almost four minutes early, against promise 5. It is now 5 s at most, which is how far apart one failure can show in the polls. | `TestAPeerDiesEarlyOnlyBesideOneThatFailedAtTheSameMoment` |
| `healthy` stays true for 30 s after a hang. | **Real, mended.** Just after most disks of a site had stalled, the status was as patient as repair. It now calls a node hung once its disk has finished nothing for 2.5 s. Repair still waits longer. A process that answers nothing at all, while most are late too, [was mended later](bug-full-archive-is-healthy.md). | `TestADiskThatHangsJustAfterAStallOfAllIsNotCalledHealthy` |
| Gateways that cannot reach each other each spend a link's whole budget. | **Real, mended while the site has a healer.** An owner now hands out the share of the gateways that it reaches, among those that the healer does. The lab has no such fault, so only the arithmetic is tested. One-way faults and a site with no healer were [mended later](bug-split-gateways-pass-budget.md). | `TestGatewaysThatCannotReachEachOtherShareALinksBudget` |
| A lost answer holds a volume for ten minutes. | **Real, mended.** Only a time limit ended such a call, or the connection's keep-alive in 150 s. A node's polls now list the volumes that it has batches of, in a field that 0.1.0 ignores. A batch is sent again once its worker has shown none of that volume for 30 s. One on a slow link is still listed, and so is left alone. | `TestABatchIsGivenUpOnlyIfItsWorkerNoLongerHasIt` |

A second engineer, who wrote none of it, read the first five mends and found nothing.

## Four more

| suspicion | finding | test |
|---|---|---|
| A holder that has just been emptied counts as sound. | **Real, mended.** If it was listed before a poll had shown its restart, what it lacked passed for torn, so a sound PUT that was under way could get 503, and the slots that were being filled were left without the verdicts. A holder is now sound only if its list has the boot that was verified. | `TestAHolderThatHasRestartedSinceItsLastPollIsNotSound` |
| A long PUT's torn attempt counts toward what stops the erasing. | **Real, mended.** Repair buries such an attempt, and its gateway releases it only at the end. After `abandon_after` it looked like a lost object with a forged tombstone. It is now left alone while its gateway renews the write, which no healer can forge. | `TestATornAttemptOfAWriteThatIsStillGoingIsNotQuarantined` |
| After a healer restarts in mid-move, deleted stripes wait out the grace period. | **Real, mended.** The author first thought it harmless, but a tester showed that in three sites at once it [raised a false warning](bug-missed-deletes-look-lost.md). Only what a batch was copying at that moment still waits. | `TestDeletesThatFormerHoldersMissedInManySitesDoNotLookLost` |
| Forged dates of tokens mislead a restore. | **Real, and worse than was thought.** It has [its own entry](bug-forged-date-undoes-deletes.md). | `TestATokenWithAForgedDateUndoesNoDeleteInARestore` |

## The last three

| suspicion | finding | test |
|---|---|---|
| A cluster of 0.1.0 that is upgraded in its first seconds stores verdicts too early. | **Real, and [fixed](bug-early-verdicts.md).** | `TestALeaderThatHasSavedNothingIsNotTakenToKnowVerdicts` |
| A node that runs without its disk may be forgotten as a former holder. | **Real, and [mended](bug-diskless-node-is-forgotten.md).** | `TestANodeThatRanWithoutItsDiskDuringManyMovesLeavesNothingInQuarantine` |
| `a node has lost fragments` is logged just after a restore. | **No bug.** Every report of damage was traced in ten tests of restores. Two had any, and each came from the gateway's patrol. In both, the restore had kept a stripe that some sites had already freed. The patrol then tells those nodes that they lack fragments of an object, which is true, and so has them repaired. The first sighting's logs are gone, so it could not be compared. | `TestCopiesThatMissedADeleteAreSetAsideByARestore` shows it |
