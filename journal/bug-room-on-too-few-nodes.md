# A site whose room is on too few nodes refuses writes, while the status shows room

**Fixed.** It took a nearly full site in which a replaced rack has not yet been rebalanced. Nothing is lost, and writes resume as data moves onto that rack.

- **Found by:** `TestSparesGiveTheirRoomToRepairAndToClientsAndComeBack`, on seed 1906935428 and later on seed 0. It showed 4 MB of room in sites of 200 MB.
- **Cause, by reading:** a site's room is its limit less what it holds, wherever that lies. But a stripe needs as many nodes with room as it has fragments in the site. The older nodes fill first, and the new rack alone is too few.
  We did not find out whether a change made it likelier, or only moved the schedule.
- **Test:** `TestASiteThatIsNotRebalancedRefusesWritesOnlyWithNoRoomShown` in `test/sim/spares`. It pauses repair, and failed on seeds 0, 1 and 2, with 0.4 to 2.5 MB shown.
- **Fix:** a site has no room while too few of its nodes take writes, by the same rule that refuses them.
- **Not built:** counting beforehand only the room that whole stripes can use. So the figure is what the site takes once it is rebalanced, and can fall to zero at a step.
