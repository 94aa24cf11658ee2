# Within a site, repair took junk that had the true digest of an old stripe

**Fixed.** A hostile node could so spoil its neighbours' fragments of data that 0.1.0 wrote. Other sites' fragments were not harmed, and reads of such data are [confirmed by those](bug-new-root-key-drops-macs.md).

- **Found by:** reading, and then a simulation of a drain.
- **Cause:** those stripes [have no proofs](bug-old-stripes-have-no-proofs.md), and only a repair that crossed a link tested its result against the other holders.
- **Fix:** the site's own holders fold their fragments, and the result must follow from those folds whichever helper is left out. If it does not, or the site has none to spare, all sites are asked as before.
  It takes three spare fragments to tell who lies, which had seemed to rule this out. But one shows that nobody does.
  A holder tests what a worker sends it in the same way, and [since 0.3.0 also in a repair over the links](bug-worker-passes-on-old-junk.md).
- **Cost:** only for stripes of 0.1.0. Every holder in the site reads its fragment once more for the worker and for each other target, also in a drain. With no fragment to spare, as with two lost of `local`, every holder in every site does, and a few bytes cross for each batch. How much slower that is was not measured.
- **Tests:** `TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltWithinASite`, `TestAWorkerSendsNoJunkWithTheTrueDigestOfAnOldStripe` and `TestAnOldCodedStripeIsConfirmedWithinItsSiteUnlessItsHolderLies` in test/sim/security.
