# In a repair over the links, a worker could pass on junk for an old stripe

**Fixed.** If a site had lost too many fragments to rebuild them alone, a hostile worker could spoil those that it sent to its neighbours. That was only for data that 0.1.0 wrote. Other sites kept the true bytes.

- **Found by:** reading what [an earlier fix](bug-old-junk-is-rebuilt-within-a-site.md) left, and then a simulation.
- **Cause:** the stripe has no proofs, and in such a repair only the worker tested the fragments against the other holders.
- **Fix:** each holder runs that test, as it does within a site. That had been set aside, since a site's rebuild would read every other site twelve times over. But the holders ask at about the same time,
  so a node now answers all the questions that wait for the same fragments from one read, each with its own seed (`node/fold.go`). No message has changed.
- **Weighed, and not built:** one round of folds for all holders, with a seed that is drawn once each has its bytes. It needs a second phase in every install.
  A secret seed from the healer needs none, but a hostile node of another site could tell it to the worker.
- **Cost,** only for stripes of 0.1.0. In virtual time, with six holders in a site, its rebuild moved 16.7 to 17.4 bytes on disks for each byte rebuilt, on three seeds. By arithmetic it was about 7 before, and would be 25 with no sharing.
  The meter stayed within promise 5. With twelve holders it was not measured.
- **Tests:** `TestAWorkerSendsNoOldJunkInARepairThatCrossesTheLinks` in test/sim/security, `TestASitesRebuildOfStripesWithoutProofsKeepsPromise5AndSharesItsReads` in test/sim/traffic, and `internal/node/fold_test.go`.
