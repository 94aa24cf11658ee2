# Writes stop for many seconds under faults within the tolerances

**Open.** If one site's gateways cannot reach their nodes, writes stop in the sound sites too, until that is noticed. No acknowledged write is lost.

- **How it showed:** Packets between one site's gateway and its nodes were dropped. A client in another site, which sent one PUT after another, had none acknowledged for 25 s.
- **Found by:** the tests of an [earlier fix](bug-starved-gateways-stop-all-writes.md), which left this as its cost.
- **Cause:** Writes go on choosing volumes in that site until its gateway has timed out, probed the nodes and told the others.
- **Test:** `TestWritesPauseOnlyBrieflyWhenASitesGatewayLosesItsNodes` in test/sim/outage. It does not try the shorter stops after [an unheard member](bug-unheard-member-passes-for-healthy.md), [a member's hung disk](bug-hung-member-disk.md) or [the loss of a site's healers](bug-healerless-site-stops-writes.md).
- **What a fix needs:** A write that one site holds up must turn to the other three by itself. No fix was tried.
