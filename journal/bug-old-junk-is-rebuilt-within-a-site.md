# Within a site, repair takes junk that has the true digest of an old stripe

**Open.** A hostile node can so spoil its neighbours' fragments of data that 0.1.0 wrote. Other sites' fragments are not harmed, and reads of such data are [confirmed by those](bug-new-root-key-drops-macs.md).

- **Found by:** reading, and then a simulation of a drain.
- **Cause:** those stripes [have no proofs](bug-old-stripes-have-no-proofs.md), and only a repair that crosses a link tests its result against the other holders.
- **Test:** `TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltWithinASite` in test/sim/security, marked as expected to fail.
- **Weighed, and not tried:** to run that test in every repair. It needs three spare fragments, and a site has two at most. So every holder in every site would read its whole fragment for each one rebuilt, and a blackout would send pieces between sites.
