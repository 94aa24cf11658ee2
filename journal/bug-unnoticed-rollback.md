# A short rollback goes unnoticed once the gateways have restarted

**Open.** If a catalog group goes back by less than the time between two tokens and the gateways restart, acknowledged objects give 404 while the status is healthy.

- **How it showed:** the outside check's scenario `blink`. 30 s after the rollback nothing was fenced, and reads of the lost writes gave `NoSuchKey`.
- **Cause:** the nodes know only the group's tokens, which are made about every two seconds. A gateway knows its own last write, but only in memory.
- **Fix to try:** each gateway keeps its last receipt in its folder before it acknowledges, and checks it when it starts.
- **Test:** `TestARollbackThatLosesNoTokenIsNoticedByRestartedGateways` in test/bug_unnoticed_rollback_test.go, marked as expected to fail.
