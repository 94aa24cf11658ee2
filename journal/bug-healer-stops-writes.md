# A healer's certificate can stop every site's writes

**Open.** A healer should be able to harm only its own site. It can no longer fence the cluster map, but it can still bury the stripes of any write that is under way, which then fails. Nothing is lost, and no answer is wrong.

- **Found by:** [reading the admitted limits](security-limits.md).
- **Cause:** a healer had three powers over other sites. It made the map's tokens and could fence the map. It opens and closes volumes that span all sites. And it buries the stripes of writes that seem abandoned.
- **Test:** `TestAHealerStopsNoOtherSitesClients` in test/sim/security, marked as expected to fail. It used to fence the map, and now buries a write.

## Fixed: the fence and the tokens

To forbid only the fence would have gained nothing, since a healer could put an older head, and honest processes then fenced the map. With the same right it could put back the tokens that a rollback had lost, and so hide it.

- **No healer writes a token.** A healer that needs a later one writes a wish under its own site's key. A gateway makes the next token once the last is confirmed, or once it has stood by and handed that one out itself. If it made them regardless, each new one would restart its standing by, and with no healer left nobody would hand any out.
- **A healer's own evidence is an objection,** which stops all erasing. That healer also gives out no more ids or epochs in that era, since two sites that missed the lost tokens may confirm the map. A gateway's own evidence still fences alone.
- **A healer may fence only if another site objects.** The member checks that the transaction depends on that objection. To leave all fencing to gateways was simpler, but the promise is of a fence within 30 s given healers in two sites.
- **No new format.** Processes of 0.2.0 ignore the wishes. Their healers' tokens are refused by an upgraded member, and gateways of either release then make them.
- **Cost:** a healer that waits for a token waits for one more write and one more look, about 0.2 s.
- **How it was attacked:** a tester rolled the map back, and ran repair and erasing with one healer or one gateway, and through an upgrade. With no gateway at all [no tokens were made](bug-map-goes-back-while-no-gateway-runs.md), which is fixed.
- **Changed tests:** the gateways of `test/races` are put together by hand, and now also make tokens.
- **Tests:** `TestAHealerNeitherFencesTheMapAloneNorWritesAToken` and `TestTheHealersOfTwoSitesFenceAMapThatGoesBackWhileNoGatewayRuns` in test/sim/security, two in `internal/meta/fence/healer_test.go`, and the model's world "a healer is stolen", which fails without either rule.

The catalog has no fence and no tokens, so reads go on in any case (`TestNeitherAHealerNorAGatewayCanFenceTheLedgers`).

## Left

- **Burials.** Refuse a healer's tombstones for future blobs, limit their number, and have a gateway bury young uncommitted writes once it has checked that they are torn. Repair must not skip a stripe whose burial was refused.
- **Volumes.** Have gateways open them, and leave out a site that keeps closing them. Two attacks were tried in a simulation of four sites, and neither failed a write in another site: calling every volume full, and giving a slot of each new volume to a node that does not exist. Raising epochs, and opening bad volumes, were not tried.
- **Until then:** remove a stolen healer.
