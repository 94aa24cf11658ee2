# One bad stripe keeps its volume from moving

**Open.** A volume with a stripe that cannot be rebuilt does not move to another site. If its site is lost, its sound stripes are not rebuilt either.

- **Found by:** reading the code, and then two simulations, in which the volume had not moved after three minutes.
- **Cause:** no takeover finishes over a gap. The donor may have that stripe's last fragments, and nothing can fetch them from another site afterwards.
- **Attempt that failed** (99936953): a takeover recorded a gap, the new holders later copied what former holders had, and a site that they might need could not be retired. Both tests passed.
  A test on real processes then lost the map after such a move. A restore does not rebuild `Volume.Former`, so 40 of 80 objects stayed unreadable after the donor's return, and the donor could be retired. That is worse than this bug, so the change was taken back.
- **To try next:** have a restore count another site's slots of a volume with a gap as former holders. Refuse to retire any site, or to remove a donor's nodes, while there is a gap.
- **Test:** `TestAVolumeMovesWithAllThatIsLeftOfABadStripe` and `TestAStripeThatALostSiteLeftUnreadableComesBackWithIt` in test/sim/takeover.
