# Forged moves could hide an object that the catalog had lost

**Fixed.** If the catalog had lost an object's record, a thief with one healer's certificate could keep the warning from being raised, by giving the object's slots to other nodes in the cluster map. It could then be erased with nobody told.

- **Found by:** The author of [an earlier fix](bug-drain-makes-deletes-look-lost.md), by reading. Then shown in virtual time.
- **Cause:** Each step went by the map's nodes: the audit's lists, the other sites' word on whether a stripe was freed, and the reading of its label. And a former holder dropped a stripe with a tombstone if the site lacked one fragment of it.
- **Fix:** A site's leader knows from its polls where the slots really are.
  - If most of a volume's slots are also on other nodes than the map's, the audit lists those too.
  - A stripe that a site has kept goes into quarantine quietly only if the leaders of two other sites say that theirs have not. The new call `kept` asks them. If all sites but one have it, it raises the warning. Otherwise it is left for a later audit, and not erased.
  - A former holder also hands over a stripe that over three quarters of the site's positions have, if those leaders have it too.
  - The status warns, with no name, of a stripe that all sites but one report and whose label it cannot read.
- **Test:** `TestForgedMovesHideNoLostObject` and `TestAForgedMoveErasesNoLostObjectWithFourFragmentsOfFive` in test/reclaim_test.go.
- **Tried to break it:** A tester, on real processes, and did. The first fix counted a site as having kept a stripe if most positions had it, on any nodes. That gave [false warnings](bug-missed-deletes-look-lost.md).
  That tester forged nothing on real processes. `TestForgedMovesHideNoLostObject` fails if the audit lists no former holders.
- **Cost:** One new call, made only for such stripes. While most of a volume's slots move, its audit lists twice as many. While two other sites have no leader, or one of 0.1.0, a deleted stripe that a move has brought back is not freed.
  A write that was cut short with most of its fragments stored in three sites, and whose gateway then died, now raises the warning even if it cannot be read.
- **What remains:** By reading. A thief that keeps deposing the leaders stops the audit, and so delays both the warning and the erasing.
- **Later:** [A forged code](bug-forged-code-erases-lost-object.md), and [a site that has also lost a quarter of the fragments](bug-forged-move-erases-thinned-object.md), were both real, and are mended.

Changed test: the stand-in for a site in internal/healer/reclaim answers `Slots`, with none, and `TestEachEndpointOpensForItsRolesAlone` lists the new call.
