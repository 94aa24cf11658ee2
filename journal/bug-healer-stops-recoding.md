# A healer that closes every volume stops recoding

**Open.** Data that is on three sites stays there until that healer is removed. It takes more room, and nothing is lost. Such a healer can hold up moves between sites too.

- **Found by:** reading, after [the same attack on packing](bug-healer-stops-packing.md), and then this simulation.
- **Cause:** recoding takes no [detour](bug-healer-stops-writes.md).
- **Test:** `TestAHealerThatClosesEveryVolumeStopsNoRecoding` in test/sim/security, marked as expected to fail. It does not try moves.
- **What a fix needs:** with four sites, recoding must write to the hostile healer's site, so gateways would have to overrule its seals, on which repair's safety rests. With five or more, recoding could take a detour on the four others. Neither was tried.
