# A restore set aside a slow PUT

**Fixed.** A PUT that took over five hours, and was acknowledged in the time that a rollback lost, gave 404 after the restore.

- **How it showed:** in virtual time, with the clocks stepped. A PUT of four and a half hours came back, and one of five and a half was in `regrow-set-aside`.
- **Cause:** a commit's receipt is as old as the write's start. The restore took the absence of so old a receipt for no evidence, since the group may have pruned it.
- **Fix:** it asks about every change that was *made* lately. A group forgets a write only after it has released it, so a missing receipt means a lost commit unless the log names the stripe.
- **Test:** `TestARestoreKeepsASlowPutThatWasAcknowledgedInTheLostTime` in test/replay_test.go.
- **Cost:** the group's log is read once more if there is such a write.
- **Tried to break it:** a second engineer, who had found it and wrote none of the fix, read it against a slow write that was replaced or released, and found nothing.
