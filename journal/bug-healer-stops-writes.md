# A healer's certificate can stop every site's clients

**Open.** A healer should be able to harm only its own site. But it may fence any group with no evidence, and all clients then get 503 until an operator has removed it and run a restore. Nothing is lost, and no answer is wrong.

- **Found by:** [reading the admitted limits](security-limits.md).
- **Cause:** a process that has itself seen what a group now lacks fences it at once, and a member cannot check what it has seen. Healers also write the tokens on which every call depends, close volumes that span all sites, and bury the stripes of writes that seem abandoned. Any of these can fail others' writes.
- **Fix to try:** leave fences and tokens to gateways, or to the catalog's planned ledger, which has neither. Have gateways open volumes without a site that keeps closing them. To forbid only the fence would gain nothing, and would let a rollback go unnoticed for longer.
- **Until then:** remove a stolen healer, and run `regrow restore --no-backup`.
- **Test:** `TestAHealerStopsNoOtherSitesClients` in test/sim/security, marked as expected to fail.
