# A drain stopped the repair of a dead node

**Fixed.** With a site out, a drain or a rebalancing move kept a dead node's slots from being rebuilt, at a margin of 1.

- **How it showed:** The jobs said "cannot list: too few nodes could be sealed" for as long as the site was out.
- **Cause:** A holder that is being replaced is not listed, so it counted as lost among the witnesses, however sound it was.
- **Fix:** The schedule places lost slots first. A sound holder's move is begun, or kept beside a repair, only while enough other nodes are left to list, counting those that a listing has failed to reach. The move of any holder that answers gives up its target if a dead node's slot has no other. The rule for witnesses is as it was.
- **Test:** `TestADeadNodeIsRebuiltDuringADrainWithASiteOut` in test/stuck_test.go; `TestADrainGivesWayToARepairThatCannotList` and `TestALostSlotTakesTheLastSpareNodeFromADrain` in internal/healer/core.
- **Cost:** A drain that gives way starts that slot again later. While a volume cannot spare a list, its job says "waiting for more nodes to answer".
- **Tried to break it:** A second engineer, who wrote none of it, tried 12 random clusters in four profiles, each with two drains, a death, a restart, and a site that was cut off, without gateways, without healers or on empty disks, in random order under a pause. The dead node was always rebuilt, and all data read.
- Changed test: in the story `emptied_holders_wait_for_those_that_are_away.txt` the emptied holder is now filled where it is, so that both dead nodes get a target. The job still swaps only once the silent holders are back.
