# A healer's certificate could stop every site's writes

**Fixed.** A healer should be able to harm only its own site. It could fence the cluster map, bury the stripes of any write that was under way, and spoil every volume. Nothing was lost, and no answer was wrong. [One more way](bug-healer-calls-its-site-full.md) was closed later, as were [the gaps in burials](bug-healer-buries-copies.md).

- **Found by:** [reading the admitted limits](security-limits.md).
- **Cause:** a healer had three powers over other sites. It made the map's tokens and could fence the map. It opened and closed volumes that span all sites. And it buried any stripe that was not committed.
- **Test:** `TestAHealerStopsNoOtherSitesClients` in test/sim/security, and those below.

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

## Fixed: burials

- **The ledger asks the gateways** before it takes a healer's tombstone, and refuses it if a write still needs the stripe. A gateway knows that from memory, from a blob's naming until its request ends. No stored data depends on the answer: a commit still loses to any tombstone.
- **A gateway gives up three kinds of stripe,** so that repair ends: a failed attempt, an attempt whose volume has a new epoch, and a stripe that can no longer be read.
- **Repair rebuilds what it may not bury.** Erasing tries again later.
- **Each site has a ration of tombstones** at each ledger: 0.5% of its capacity in six hours. A small tombstone of a committed write is free, and one that is dated ahead costs more. A ledger's restart renews the ration.
- **A tombstone alone keeps no intact stripe from repair.** It did, and so a healer could let an object decay whose record was lost.
- **Weighed and dropped:** to have a gateway check on the nodes that a stripe is torn. A healer can tear any stripe in its own site.
- **Failed attempt:** to refuse every tombstone that adds no stripe. Healers extend the log with an empty one, so some repairs never ended. That one now has its own rule.
- **How it was attacked:** on real processes, a client that kept its connection held up erasing and repair for 3 minutes, since a request's context lasted as long as that. Each write now has its own (`TestAWritesContextEndsWithItsRequest`).
- **Cost:** a batch of tombstones takes one more round trip, to every gateway. A hung gateway delays one for 1.2 s, and is then not asked for 30 s, in which its writes are unprotected. So are a copy that can outlast its request, during its commit, recoding and packing from 3 s after their last stripe, and all writes until `regrow upgrade finish`. Repair may rebuild a deleted stripe in the second before it is freed.
- **Tests:** the four in `healer_burials_test.go`, and `TestAHealerKeepsNoLostObjectFromAnotherSitesRepair`. Each fails without the fix.
- **Changed test:** `forgeAMoveAfterALoss` in test/sim/gc relied on repair to skip a buried stripe. It now takes the fragments away again.

## Fixed: volumes

A healer that sealed one of its nodes ahead of the map, or kept raising epochs, failed every write after 12 attempts. One that closed each new volume had the others open 80 a second, towards the limit of slots on a node.

- **Gateways lay out and open volumes.** A healer only says when. It opens a cluster's first volumes, and no others, so it chooses no id, epoch or rack.
- **A write that gets nowhere makes a detour.** After 5 s with no volume, or six refusals, the gateway opens two volumes without each site in turn. Nobody has to find the culprit: it cannot touch the volumes that leave it out. No detour goes to fewer than three sites.
- **No site may take over a share of such a volume** until it is full or has lost a site, since a takeover closes it.
- **A healer stores only a signed topology that the map lacks.** Each such write voids the openings under way.
- **Cost:** writes go to three sites during an attack, and are recoded later. The same happens if no healer asks for volumes, where writes used to fail. An attack can leave thousands of empty volumes, which later writes use.
- **Tests:** `TestAHealerThatSpoilsEveryVolumeStopsNoOtherSitesWrites` and `TestAHealerOpensNoVolume`.
