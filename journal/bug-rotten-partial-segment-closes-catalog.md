# Rot in a segment that was only partly stored keeps empty ledgers closed

**Fixed.** Nodes name no rotten segment any more. The other holders are clean witnesses, so repair clears the [flags](absence-is-no-proof.md) and the ledgers open. The test has lost its mark, and is otherwise unchanged. The rest of this entry is from before the fix.

All ledgers lose their disks while their last segment has reached only some nodes, in two sites or more. Then every one of those copies rots. That may be just two nodes, and nothing acknowledged is lost, but the catalog stays closed.

- **Found by:** reading [the fix for a rotten end](bug-rotten-log-end-opens-older-catalog.md), and then a simulation.
- **Cause:** `census.RottenFiles` counts a segment that nodes of two sites have dropped, whether or not it was ever on the others.
- **What to do:** `regrow restore --accept-loss` gives up only that segment. Then [confirm the keys and buckets](../docs/lost-log.md).
- **Test:** `TestRotInASegmentThatWasPartlyStoredLetsEmptyLedgersOpen` in `test/sim/replay`, which is marked as expected to fail.
- **A failed attempt:** such a segment was ignored if half of its holders answered from their verified disks, and neither listed nor named it. That test then passed.
  But an acknowledged segment gives the same lists if it rots on two nodes, and the other ten get new disks that the healers take in. The catalog then opened with a deleted object back, which is worse.
  `TestEmptyLedgersStayClosedIfTheEndOfTheLogIsPartlyErasedAndPartlyRotten` shows that.
- **What it would take:** a node's list must say whether it has had the slot since before the segment was written. That is a change of format.
