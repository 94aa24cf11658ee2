# A repair all but stopped under short-lived leaders

**Fixed,** and in no release. With a new leader every 10 s, nine of them did not finish a repair of 46 s.

- **Found by:** restarting a lab's healers during a repair, to try the fix for [planted junk](bug-planted-junk-has-the-true-digest.md).
- **Cause:** only the leader remembered what was vetted. Each new one had the target read its slot from the start before it rebuilt more.
- **Fix:** the target keeps a mark for each slot, up to which everything is vetted or came by repair (`node/vetted.go`), and the leader skips to it. In a slot that began empty it covers everything. A gateway's write to the slot voids it, and so does a recovery of the index, which may bring back deleted fragments.
- **Cost:** a few bytes of memory for each slot, and one call for each page that a new leader lists. The mark is not stored, so a target that restarts reads its slot once more, and that too goes on where the last leader stopped.
- **Tests:** `TestARepairKeepsItsProgressUnderNewLeaders` in test/sim/repair, and `TestAMarkCoversNothingThatAGatewayWroteUntilItIsVetted` in internal/node. In the lab, the fifth leader now finishes.
