# A healer that keeps moving its own slots holds up other sites' repairs

**Open.** The other site rebuilds its fragments, but cannot put their new holder into the map, so the volume stays short of them until that healer is removed.

- **Found by:** reading, and then a simulation.
- **Cause:** a swap holds only if no slot of the volume has moved since it was listed, in any site. The listed nodes might otherwise have dropped their slots.
- **Test:** `TestAHealerThatKeepsMovingItsSlotsHoldsUpNoOtherSitesRepair` in test/sim/security, marked as expected to fail.
- **Weighed:** to let a site move only once while another has an intent. A thief would then hold an intent for ever, with the same result.
- **What a fix needs:** the epoch of each site's last move in the volume's record, and a swap that holds if the unmoved sites' witnesses suffice. That changes the model's `WITNESS_GUARD`. It was not tried.
