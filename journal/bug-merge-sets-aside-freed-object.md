# A merge sets aside an object that was deleted and freed

**Open.** After a rollback that nobody noticed, `regrow restore --group` can put a deleted object into `regrow-set-aside` although most sites have freed it.
Its own key rightly gives 404, but the status reports the copy as `unreadable`, and its stripe as lost. Nothing is lost.

- **Found by:** a first draft of the test for [gap-outlasts-restore](bug-gap-outlasts-restore.md). Here the status was still unhealthy a minute after the restore with `dead_after` at 20 s. If the group has been fenced, the restore drops the object.
- **Likely cause:** the group passes for sound, so `pass.stands` in internal/ops/recovery keeps a record whose stripes are missing, as damaged. The delete's verdict then takes the key from it, and what is displaced is set aside. This is read from the code.
- **Fix to try:** drop a record that a delete's verdict displaces, if its holders have freed too much of it to be read.
- **Until then:** delete the object that the status names.
- **Test:** `TestAMergeSetsNothingAsideThatWasDeletedAndFreed` in test/sim/metadata, marked as expected to fail.
