# The move of a site stands still while another site is out

**Open.** A coded share does not move while another of its volume's sites is out, although its donor and its taker are sound. Nor does a move finish while one stripe cannot be rebuilt.

- **How it showed:** With one of five sites killed, a draining site still had its share of a single object a minute later. It was empty 2 s after the other had returned.
- **Found by:** reading the code, and then this test. It was not run on real processes.
- **Cause:** [The donor is no witness](takeovers.md#the-decisions), so too few sites can be listed, and no takeover finishes over a gap.
- **Test:** `TestAShareMovesWhileAnotherSiteIsOut` in test/sim/takeover. It does not try the stripe that cannot be rebuilt.
- **What a fix needs:** The donor's lists must count beside the targets'. No fix was tried.
