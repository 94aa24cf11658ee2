# A short rollback went unnoticed after a restart

**Fixed.** If a catalog group went back by a second or two and the gateways were restarted, acknowledged objects gave 404 and the status stayed healthy.

- **How it showed:** The outside check's scenario `blink`.
- **Cause:** No token was made in the lost time, and gateways had their last receipts only in memory.
- **Fix:** A gateway writes its last receipt for each group to `receipts` in its folder before it answers, and begins from those when it starts. It then fences
  a group that lacks one. The sync follows at once, but is not waited for; nor is a disk that is over 100 ms late. What is left is a rollback after which no
  gateway that knows comes back, which nothing could tell from no rollback.
- **Test:** `TestARollbackThatLosesNoTokenIsNoticedByRestartedGateways` in test/rollback_test.go, `TestARestartedGatewayNoticesTheLossOfAnyKindOfChange` in
  internal/meta/catalog, and internal/gateway/receipts.
- **Cost:** A small write to the gateway's disk for each change, shared among those that end together, and syncs in the background.
- **Tried to break it:** A second engineer, who wrote none of it, looked for false fences: a pruned receipt, a gateway that was off during a restore, and a new
  cluster on old gateways' folders. There were none.

Changed test: `TestACatalogGoesBackAndTakesMoreWritesThanItLost` and the tests of forgery are about what only the nodes know, and restart the
gateways to make them forget. They now remove the receipts too. Their demands are the same.
