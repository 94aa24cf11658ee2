# One bad stripe kept its volume from moving

**Fixed.** A volume with a stripe that could not be rebuilt did not move to another site. If its site was lost, its sound stripes were never rebuilt either.

- **Found by:** reading the code, and then two simulations, in which the volume had not moved after three minutes.
- **Cause:** no takeover finished over a gap. The donor may have that stripe's last fragments, and nothing could fetch them from another site afterwards.
- **Fix:** a takeover records a gap as any repair does. The donor keeps its slots while there is one. At each attempt at the gap, the new holders copy what former holders in other sites still have (`node/retrieve.go`).
  A site cannot be retired while a gap may need it.
- **Cost:** the fragments that stay behind serve no read until the next attempt, which is `dead_after` later, or up to 16 times that for many stripes. Each attempt sends a question to each former holder.
- **Test:** `TestAVolumeMovesWithAllThatIsLeftOfABadStripe` and `TestAStripeThatALostSiteLeftUnreadableComesBackWithIt` in test/sim/takeover.
