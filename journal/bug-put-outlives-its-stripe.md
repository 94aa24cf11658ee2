# A long PUT was acknowledged after one of its stripes was lost

**Fixed.** If more holders than the code tolerates lost a stripe while its PUT was still going, the client got a success for an object that could not be read.

- **How it showed:** In a simulation, every node got an empty disk in the middle of a PUT of 33 MiB.
- **Found by:** reading [another fix](bug-made-up-stripes-fill-catalog.md), and then this test.
- **Cause:** Repair buries an uncommitted stripe that it cannot rebuild, which refuses the commit. But it never hears of one that no node lists.
- **Fix:** When the last stripe is stored, the gateway asks the holders of the earlier ones. It answers 503 if a stripe cannot be decoded without those that lack it or are dead.
- **Test:** `TestAPutIsNotAcknowledgedIfAStripeOfItWasLostMeanwhile` in test/sim/outage.
- **Cost:** A write of several stripes takes one more round trip, of half a second at most, and a lookup on each holder.
- **Not covered:** A node that does not answer in that time, and is not [known to be down](bug-completion-beside-down-holders.md), counts as having its fragment. The completion of an upload [asks too](bug-completion-of-lost-parts.md).
