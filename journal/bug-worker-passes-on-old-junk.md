# In a repair over the links, a worker can pass on junk for an old stripe

**Open.** If a site has lost too many fragments to rebuild them alone, a hostile worker can spoil those that it sends to its neighbours. That is only for data that 0.1.0 wrote. Other sites keep the true bytes.

- **Found by:** reading what [an earlier fix](bug-old-junk-is-rebuilt-within-a-site.md) left, and then a simulation.
- **Cause:** the stripe has no proofs, and in such a repair only the worker tests the fragments against the other holders.
- **Test:** `TestAWorkerSendsNoOldJunkInARepairThatCrossesTheLinks` in test/sim/security, marked as expected to fail.
- **Weighed:** to have each holder run that test, as it does within a site. A site's rebuild would then read every other site twelve times over, within a delivery's limit of a minute. That could stall the rebuild, and was not measured.
- **What a fix needs:** one round of folds that all of a batch's holders share, with a seed that is drawn once each has its bytes.
