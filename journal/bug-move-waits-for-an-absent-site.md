# The move of a site stood still while another site was out

**Fixed.** A coded share did not move while another of its volume's sites was out, although its donor and its taker were sound.

- **How it showed:** With one of five sites killed, a draining site still had its share of a single object a minute later.
- **Found by:** reading the code, and then a simulation.
- **Cause:** The donor was no witness, so too few sites could be sealed and listed.
- **Fix:** The taker seals and lists the donor too, when the others are too few or an attempt has failed. A write needs every holder, so a donor's node is as good a witness as any. model/takeover.pml does not have this case.
  A move still gives way to the rebuild of a lost site's share, since a volume has one takeover at a time.
- **Cost:** The donor's lists cross a link in those cases.
- **Test:** `TestAShareMovesWhileAnotherSiteIsOut` in test/sim/takeover. It then destroys the donor and the other site, and reads.

A volume with a stripe that cannot be rebuilt still does not move, on purpose: the donor may have that stripe's last fragments, and [finishing without them lost objects](takeovers.md#what-was-wrong-at-first). The site's other volumes move meanwhile.
