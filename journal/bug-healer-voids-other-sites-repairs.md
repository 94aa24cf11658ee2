# A healer that kept moving its own slots held up other sites' repairs

**Fixed.** The other site rebuilt its fragments, but could not put their new holder into the map until that healer was removed.

- **Found by:** reading, and then a simulation.
- **Cause:** a swap held only if no slot had moved since the listing, in any site. And a site that rewrote the record without pause could win every race for it.
- **Fix:** the record says when each share last moved. A repair goes on, with the new holders, if only one site has moved and every page had enough witnesses without it.
  An etcd member holds a site's request for a second if that site keeps replacing one volume's record. The request names the revision that it replaces, so the record rests meanwhile.
- **Weighed:** to let a site move only once while another has an intent. A thief would then hold an intent for ever.
- **Cost:** about 40 bytes in the record of each volume that has been repaired. They are of the second format, so every move voids until `regrow upgrade finish`. After 64 quick writes of one record, a site's further ones take a second each.
- **Tests:** `TestAHealerThatKeepsMovingItsSlotsHoldsUpNoOtherSitesRepair` in test/sim/security, `TestASwapBearsTheMovesOfOneSiteThatItsListsDidNotNeed` in internal/cluster/volume,
  `TestAMoveElsewhereVoidsARepairOnlyIfItNeedsThatSitesLists` in internal/healer/core, and the model's `WITNESS_GUARD`.
