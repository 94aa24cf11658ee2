# Writes stopped for many seconds when one site's gateways lost their nodes

**Fixed.** Writes stopped in the sound sites too, until that was noticed. No acknowledged write was lost.

- **How it showed:** Packets between one site's gateway and its nodes were dropped. A client in another site, which sent one PUT after another, had none acknowledged for 25 s.
- **Found by:** the tests of an [earlier fix](bug-starved-gateways-stop-all-writes.md), which left this as its cost.
- **Cause:** Writes went on choosing volumes in that site until its gateway had timed out, probed the nodes and told the others. If it missed only some nodes, it never did.
- **Fix:** A write makes a [detour](bug-healer-stops-writes.md#fixed-volumes) round that site by itself, in two cases. Other writes of its gateway follow it for 5 s, and then one tries the site again.
  - Only that site has yet to answer, and a gateway there says that none of the volume's nodes has answered a probe for 3 s.
  - Two volumes have gone unanswered there, and 3 s after the first the site's healer still calls their nodes well.
- **Failed attempts:** To go by the ordinary probes, which wait 1.5 s, doubled the bytes sent beside nodes that were all 2.2 s late (`TestNodesThatAreAllLateCostNoBytes`). And when each stripe had to find the fault for itself, a PUT took 6 s.
- **Tests:** `TestWritesPauseOnlyBrieflyWhenASitesGatewayLosesItsNodes` in test/sim/outage, where the pause is now 4.1 s, and `TestWritesGoRoundASiteWhoseGatewayIsRefusedOrMissesOnlySomeNodes`, with 3.3 to 5.1 s.
- **On real processes,** once each, no PUT failed. The longest pause was 4.9 s with a site's nodes frozen, 3.5 s with its healers and two nodes killed, and 2.3 s with those frozen. No firewall was tried there.
- **Cost:** Such writes go to three sites, and are recoded later. So do those beside a site whose nodes are all over 3 s late. Gateways have one new call, and take no detour before `regrow upgrade finish`.
- **Fixed separately:** A site's own clients [waited for its etcd member](bug-site-stalls-with-its-member.md).
