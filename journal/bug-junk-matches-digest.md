# Junk with the true digest passed repair's check

**Fixed.** One hostile node could make junk with a fragment's true digest, and repair then carried it into another site.

- **How it showed:** A node changed 32 bytes of its copy of a small object, and kept the true manifest. A site that had lost its copies got three of that junk.
- **Cause:** A manifest's digests are XXH3, for which other bytes with the same hash take a few lines of arithmetic. The manifest itself was confirmed, but proved nothing.
- **Fix:** A manifest ends with a *proof* for each position: 8 bytes of the SHA-256 of the stripe's id, the position and the fragment. Whole copies share one. A rebuilt fragment must match it, at the worker and at
  the node that takes it, and so must one whose manifest has lost a vote. 0.1.0 takes the proofs for more digests, and carries them along. [What it wrote has none](bug-old-stripes-have-no-proofs.md).
- **Test:** `TestJunkWithTheTrueDigestIsNotRebuiltIntoAnotherSite` in test/junk_test.go, and `TestProofsFollowTheDigestsAndAreOptional`.
- **Cost:** SHA-256 of every fragment when it is written or rebuilt. 384 more bytes with each of 48 fragments, or 8 with each copy, on disk and wherever a manifest is sent.
- **Tried to break it:** A second engineer, who wrote none of it, read the change and 0.1.0's parser of manifests, and found nothing.

Changed test: the forgers in test/junk_test.go and test/stolen_node_test.go forge the proofs as well as the digests, so that their junk gets as far as before.
