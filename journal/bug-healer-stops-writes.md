# A healer's certificate can stop every site's writes

**Open.** A healer should be able to harm only its own site. But it may fence the cluster map with no evidence, and all writes then get 503 until an operator has removed it and run a restore. Nothing is lost, and no answer is wrong.

- **Found by:** [reading the admitted limits](security-limits.md).
- **Cause:** a process that has itself seen what a group now lacks fences it at once, and a member cannot check what it has seen. Healers also close volumes that span all sites, and bury the stripes of writes that seem abandoned. Any of these can fail others' writes.
- **Fix to try:** leave the map's fence and tokens to gateways. That changes the rules that the [model](../model/README.md) checks. Have gateways open volumes without a site that keeps closing them. To forbid only the fence would gain nothing, and would let a rollback go unnoticed for longer.
- **Fixed so far:** the catalog has no fence and no tokens any more, so reads go on (`TestNeitherAHealerNorAGatewayCanFenceTheLedgers`).
- **Until then:** remove a stolen healer, and run `regrow restore`.
- **Test:** `TestAHealerStopsNoOtherSitesClients` in test/sim/security, marked as expected to fail.
