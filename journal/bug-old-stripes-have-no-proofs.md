# Junk with the true digest passed repair's check in 0.1.0's stripes

**Fixed.** In stripes that 0.1.0 wrote, a hostile node could make junk with a fragment's true digest, and repair then carried it into another site, after which a range could be read wrong.

- **How it showed:** As [for new stripes](bug-junk-matches-digest.md), with manifests that have no proofs. It takes a repair that reads from the hostile node's site.
- **Cause:** Their manifests have only XXH3, and their blocks have no [tags](bug-hostile-node-wrong-bytes.md). Reads of them are confirmed by a second site, which could then have the same junk.
- **Fix:** When such a stripe is rebuilt with another site's help, the worker then draws a seed, and every holder *folds* each part of its fragment into four random combinations of its bytes. The code works byte by byte,
  so the folds are a tiny stripe themselves. The rebuilt fragments' folds must fit with those of all the holders but one, or else the result counts as wrong, and is made again without each helper in turn.
- **Not covered:** A stripe that has fewer than three fragments to spare among the holders that answer: the forger, a holder that a retry leaves out, and the one that need not fit.
  When a whole site of the default code is rebuilt, each other site has only two, though the forger must then match twelve digests at once. Nodes and gateways of 0.1.0 do not answer.
- **Test:** `TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltIntoAnotherSite` and `TestNoHelperHasJunkRebuiltInACodedStripeWithoutProofs` in test/junk_test.go, and `TestFoldsShowAWrongFragmentDespiteOneLiar` in code.
- **Cost:** Only for stripes of 0.1.0, in repairs that cross a link: every other holder reads its whole fragment once more. At first that also sent so much for each stripe
  that it [broke promise 5](bug-old-stripes-exceed-promise-5.md), and now the folds of a batch are added up. A frozen holder delays each batch until it counts as down. How much slower such a heal is was not measured.
  A cut with the top bit of its offset set asks for folds.
- **Tried to break it:** A second engineer, who wrote none of it, only read it: the bounds on a batch, holders that lack a stripe or fail, and 0.1.0's refusal. They found that it takes three spare fragments, and not two.
  Its writer had 0.1.0 fill labs of `local` and `mbr`, and this code rebuild a site of each. No fragment was refused, and all was read.
