# Repair copied one node's junk into other sites

**Fixed.** When a site had lost all its copies of a small object, repair could fill it with one hostile node's junk, which then outlived that node.

- **How it showed:** after three sites had been rebuilt in turn, each gave other bytes for 23 of 60 objects, with 200.
- **Cause:** with no helper in the worker's site, the bytes and the manifest that vouches for them came from one far node.
- **Fix:** such a manifest must be confirmed by a holder outside the site that gave it (gather/confirm.go). If holders there have only another, it counts as a wrong piece, and that helper is left out. If none answers or has the stripe, it stands, so the last site can still be copied. A manifest's digests are not cryptographic, so a forger who can match the true digest is [another matter](bug-junk-matches-digest.md).
- **Test:** `TestAHostileNodePutsNoJunkInAnotherSite` and `TestOneNodesJunkIsNotRebuiltIntoAnotherSite` in test/junk_test.go.
- **Cost:** only when a repair has no helper in its own site: one more round trip for each batch, one small read for each stripe, and about 45 bytes for each stripe on a link. A node now answers a request for the manifest of less than a whole part with a 12-byte hash. 0.1.0 never asks that, and its whole manifest is accepted as an answer.
- **Tried to break it:** A second engineer, who wrote none of it, rebuilt an empty site while the only other site that could confirm was cut off, paused or without a gateway. Each ended in 2 to 16 s. By reading: if a hostile node is the only holder outside the giver's site, its word can have the honest site left out, and its own junk then stands. That is [mended](bug-only-witness-is-believed.md).
