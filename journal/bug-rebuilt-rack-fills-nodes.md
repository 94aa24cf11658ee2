# A rebuilt rack could fill a few nodes, and stop writes early

**Fixed.** After a rack was rebuilt in a nearly full site, a few nodes could be so much fuller than the rest that writes got 507 while the site had room.

- **Found by:** The suite. `TestWritesGoOnAfterARackIsLostAtFourFifthsFull` failed now and then, with 3 of the 14 survivors full and the site at 93%. That was 1 run in 32, and 1 in 40 at 20479fb.
- **Cause:** Targets were chosen in one pass. In a small site each slot has three or four nodes to go to, and those of the last slots could all be too full. Nothing looked again.
- **Fix:** Before new moves are sealed, each one whose target would be near its limit, and fuller than the usual node, goes to a node with more room if there is one. That is repeated up to eight times.
  In that test, the third fullest node had 31.2 to 31.8 MB in 16 runs, and now 31.1 to 31.5 MB in 32. Writes stop from about 32.0 MB, by arithmetic.
- **Test:** That one, unchanged, and `TestARackThatIsLostNearTheLimitLeavesTheSurvivorsLevel` in internal/healer/schedule.
- **Tried to break it:** A second tester, once, on real processes. Sites of 16 nodes, two thirds full, each lost a rack of two. The survivors were then 71 to 79% full, and 91 to 97% when writes got 507. Every object was readable.
  Unequal disks and racks were not tried. The test in internal/healer/schedule fails without the fix.
- **Cost:** Near the limit, room counts for more than which disk is busy. What that does to the speed of a heal was not measured.
- **Failed attempt:** Always choosing the emptiest node, in the one pass, made little difference.
