# A site whose power blinked repaired nothing for six hours

**Fixed.** After an outage and two short blinks every node of a site counted as flapping, so none could be a target, and a dead node was not rebuilt for 24 times `dead_after`.

- **How it showed:** The jobs said "no node has room" in a site that was 0.1% full.
- **Cause:** A node that has died three times is drained, and was never given a slot, whatever its peers were like.
- **Fix:** Flapping is judged beside the peers, like slowness: if most of a site's nodes flap, none is drained for it. And a flapping node is the last resort for a dead node's slot. It never takes a slot that merely leaves another node.
- **Test:** `TestASiteHealsAfterItsRacksLostPowerThreeTimes` in test/stuck_test.go, and `TestAFlappingNodeTakesOnlyALostSlotThatNoOtherCan` in internal/healer/schedule.
- **Cost:** None. One rack that dies three times is still drained.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and ran it in 12 random clusters with drains, a death, a restart and a site that was cut off, half out or emptied. All healed.
