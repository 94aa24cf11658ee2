# A stolen healer's certificate can erase a share of other sites' volumes

**Open.** With five sites or more, a healer can take over one share of each volume that its site is not in, and then erase it. Write-once data gets no grace period. The other three shares still give every object, with a margin of 2.

- **How it showed:** Two steps of a takeover that nobody had asked for passed `Follows`, the rule of the built-in etcd. Within half a grace period the donor had dropped its share of a write-once stripe. The taker's healer then freed its own, which left 9 of 12 fragments.
- **Found by:** reading the code, and then this test. It was not run on real processes.
- **Cause:** Any site may begin and end a takeover (`followsTakeover`), and the donor drops its share once the taker lists the stripes.
- **Test:** `TestAHealerErasesNoShareOfAnotherSite` in test/sim/security.
- **What a fix needs:** The donor must agree to a takeover unless it is draining or lost, and keep write-once fragments for the grace period. No fix was tried.
