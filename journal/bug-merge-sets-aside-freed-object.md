# A merge sets aside an object that was deleted and freed

**Fixed** by the ledgers, which answer nothing from an old state. This was the fault in 0.1.1. After a rollback that nobody noticed, `regrow restore --group` can put a deleted object into `regrow-set-aside` although most sites have freed it.
Its own key rightly gives 404, but the status reports the copy as `unreadable`, and its stripe as lost. Nothing is lost.

- **Found by:** a first draft of the test for [gap-outlasts-restore](bug-gap-outlasts-restore.md). Here the status was still unhealthy a minute after the restore with `dead_after` at 20 s. If the group has been fenced, the restore drops the object.
- **Likely cause:** the group passes for sound, so `pass.stands` in internal/ops/recovery keeps a record whose stripes are missing, as damaged. The delete's verdict then takes the key from it, and what is displaced is set aside. This is read from the code.
- **Test:** `TestARollbackLeavesNoGapOfADeletedObjectAndNothingToSetAside` in test/sim/metadata.
