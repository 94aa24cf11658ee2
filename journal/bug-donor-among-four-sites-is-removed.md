# With four sites, a donor with last fragments could be removed

**Fixed.** `regrow apply` let go of a node that might have a stripe's last fragments, if the cluster had four sites. Three sites get there by adding one, draining another into it, and cancelling the drain.

- **Found by:** reading [the fix for bad stripes](bug-bad-stripe-stops-a-move.md), and then the test. No release has it. It was not tried on real processes.
- **Cause:** `checkLastFragments` assumed that no share can have moved unless there are more sites than a new stripe takes. Older volumes can be narrower.
- **Fix:** the check always runs, and goes by each volume's own sites.
- **Test:** `TestADonorAmongFourSitesKeepsItsNodes` in internal/ops/change.
- **Cost:** while a volume of three sites has a gap or cannot be read, removing a node of the fourth takes `--abandon`.
