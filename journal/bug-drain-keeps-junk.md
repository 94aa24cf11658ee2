# A drain keeps a hostile node's junk in the place of a true fragment

**Open.** A hostile node that takes part in a repair or a drain can put junk on its neighbours, with a manifest to match. The drain drops the true fragment, and the status calls the junk sound. [`regrow check --read` finds it](bug-junk-passes-the-check.md).

- **How it showed:** Zeros were planted on the possible targets of a drain. Afterwards the new holder had them, the old one had nothing, and the status was healthy.
- **Found by:** reading the code, and then this test. It was not run on real processes.
- **Cause:** Manifests are not signed, and only `check --read` and a failed read compare them. A move compares bytes only for write-once stripes.
- **Test:** `TestADrainKeepsNoJunkInThePlaceOfATrueFragment` in test/sim/security. It plants the junk with a gateway's certificate, in place of a worker's order.
- **What a fix needs:** A move or a repair must compare the target's manifest with those of other holders before it counts the fragment. No fix was tried.
