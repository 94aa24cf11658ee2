# Junk with the true digest passes repair's check in 0.1.0's stripes

**Open.** In stripes that 0.1.0 wrote, a hostile node can make junk with a fragment's true digest, and repair may then carry it into another site, after which a range can be read wrong.

- **How it showed:** As [for new stripes](bug-junk-matches-digest.md), with manifests that have no proofs. It takes a repair that reads from the hostile node's site, and so the loss of three of a stripe's holders in one site with the default code.
- **Cause:** Their manifests have only XXH3, and their blocks have no [tags](bug-hostile-node-wrong-bytes.md). Reads of them are confirmed by a second site, which may then have the same junk. A whole object still fails its MD5.
- **Why it is open:** Nothing that a node can check was stored, and a stripe never changes. Repair could rebuild each fragment twice, from other helpers, but that at least doubles its bytes between sites, against promise 5,
  and a whole site needs all three others. A pass that writes old objects again, as recoding does, would end it. That was not attempted. Until then, copy an object to give it proofs and tags.
- **Test:** `TestJunkWithTheTrueDigestOfAnOldStripeIsNotRebuiltIntoAnotherSite` in test/bug_old_stripes_have_no_proofs_test.go, which is expected to fail.
