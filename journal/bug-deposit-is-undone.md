# A change that only two sites have is undone if its holders are off when empty ledgers start

**Fixed,** by deleting deposits. This entry has the fixes of single cases that came first, what they left, and the end.

- **How it showed:** on real processes, with whole copies and with a coded log. With one of three sites cut off, a delete got no answer, and reads then showed it. All ledgers lost their disks, and started with that site back and eight other nodes off. The object was back for good.
- **Found by:** an attack on [the fix that made deposits](bug-a-read-change-is-undone.md).
- **Cause:** a deposit leaves out the holders that are down. Once back, those pass for witnesses of the log's end, although they never had it.
- **Fix, for whole copies:** a deposit goes to further volumes, and counts only once as many nodes have it as have any other segment, or all that are up in those volumes. So any ten nodes leave a copy, if enough volumes are fit.
- **Fix, for a coded log:** two sites have next to no margin, but any losses within the tolerances leave fragments. If the silent holders could make those readable, the survey has a doubt (`census.HiddenSegments`), and empty ledgers wait.
- **Not chosen:** asking for witnesses that meet every possible deposit. On three sites the worst eight nodes would then close the catalog, even if no deposit had ever been made.
- **Tests:** `TestADepositOutlastsAnyTenNodes` and `TestACodedDepositIsNotUndoneWhileAnotherSitesNodesAreOff` in `test/sim/ledger`, `TestADepositCountsOnlyOnceItIsSpread` and `TestACodedSegmentIsHiddenOnlyIfSilentHoldersCouldMakeItReadable`. Both cases also held on real processes.
- **Cost:** a deposit takes two or three writes, one after the other, and repair may complete each in the third site. A coded log can [stay closed for a segment that nobody has seen](bug-torn-coded-segment-closes-catalog.md).

## After the ledgers restart

- **How it showed:** in a simulation, and then on real processes. A delete's segment reached its eight holders in two sites, and the ledgers restarted with the third out. Reads showed the delete. It was undone when all ledgers lost their disks, and started with those eight off.
- **Cause:** to a ledger that starts, such a segment looks like one that was acknowledged. So it was shown without a deposit.
- **A first attempt** showed nothing of the last segment until it was stored again or deposited. Where neither can be done, acknowledged keys then got 503, and `TestAChangeThatCannotBeStoredIsShownToNobodyAndHoldsUpNoOtherKey` failed.
- **Fix:** the same, but for at most 4 s from the first read that needs that segment (`showFound`). The ledger goes on trying for that long even if the reader leaves.
- **Tests:** `TestAChangeThatRestartedLedgersShowFromTwoSitesOutlastsTenNodes` in `test/sim/ledger`, and `TestRestartedLedgersTryToStoreTheLastSegmentAgainAndThenShowIt` in `internal/ledger`. On real processes the change was then on 21 nodes, and outlasted ten.
- **Cost:** once after all running ledgers have restarted, a read of a key in the last segment waits up to 4 s. With a site out, the first answer came 3.7 s after the start, in place of 3.0 s. Repair may later complete those deposits in the third site.

## What those fixes left

Each case needs the loss of all ledgers before the third site has the change.

- **Every node that has the deposit is off.** Those are usually twelve or more, which is past the tolerances. With only one fit volume they are eight at most. The answer should be 503. The test is `TestADepositIsNotUndoneWhileAllItsHoldersAreOff`.
  No node that answers has a trace, so only a mark outside the nodes could tell, which is a change of format. In sites of three or four nodes, a site and two nodes can be all that have it. To refuse so narrow a deposit would stop reads of its keys while one site is out.
- **Restarted ledgers can make no deposit within those 4 s,** as when the disks of both other sites take no writes. Eight nodes can then hide the change. The test is `TestAChangeThatRestartedLedgersCannotDepositOutlastsTenNodes`.
  No disk records that a segment was acknowledged. So the same disks may hold a change that must be shown, or one that must not. Such a record is a change of format, and one more sync for each change.
- **The last holders, all in one site, list the deposit and cannot give it.** It is not `Sure`, so the survey has no doubt. That too takes a fault on every holder. The test is `TestADepositIsNotUndoneWhileItsLastHoldersCannotGiveIt`, with one site's nodes off and the other's disks failed.
  An attempt had every unread segment with a valid name raise a doubt. That test then passed, but one node with a torn write and a bad disk could close the catalog, and `TestOneNodesWordNeitherBlocksARestoreNorDeletesAnything` failed.

## The end of deposits

- **A worse case** then showed on real processes. A second deposit was named after the end of the first, so a history that the ledgers had left looked like the longest. A plain restart of sound ledgers loaded it, erased their stores, and undid acknowledged changes.
- **Fix:** a segment counts only once every holder of one volume has synced it. With one of three sites out, that is a volume of two sites, which lets reads show a change and acknowledges nothing. A start stores the last segment again before it shows it, with no time limit. A store that differs from the archive is moved to `set-aside`.
- **Deposits of 0.2.1** are stored again from the first that some holder lacks (`beforeDeposits`), and then merged and deleted like any segment.
- **Tests:** those in `test/sim/ledger/two_sites_test.go` take the place of all that are named above. In `internal/ledger` there are `TestRestartedLedgersShowTheLastSegmentOnlyOnceItIsStoredAgain`, `TestTwoSitesShowAChangeAndThreeAcknowledgeIt` and `TestAStoreThatDiffersFromTheArchiveIsSetAsideWhereverThePowerIsCut`.
- **On real processes,** the two cases that showed these losses can no longer get a change shown on ten nodes or fewer: it lay on 12, and sixty lay on 24. With all of those off and the ledgers empty, the catalog stayed closed.
- **Cost:** after all ledgers restart, the keys of the last segment get 503 until some volume takes a write. With one of three sites out, so do the keys that were being changed, before `regrow upgrade finish` or if a site lacks the nodes for its half of a volume.
