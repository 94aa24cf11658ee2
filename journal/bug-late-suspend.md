# A suspension that was given up undid a later Enabled

**Fixed.** A change of a bucket's settings that its client had given up could land after a later one that found nothing to change.

- **How it showed:** With one slow etcd member, `Suspended` timed out. Another gateway acknowledged `Enabled`, the first call landed, and the next overwrite erased a version.
- **Found by:** testing the ledgers on real processes.
- **Cause:** `SetVersioning` wrote nothing if the bucket had the setting already. The late transaction so found the record as it had seen it.
- **Fix:** One rule for every change: it commits only if nothing that it depends on was changed *or confirmed* since it looked. So a change that finds nothing to do still writes what the others compare. Here it always advances the bucket's record.
- **The same elsewhere:** `Configure` skipped its write in a full catalog. An abort did not compare its upload's parts, and so could end an upload that had gone on. See also [keys](bug-private-lands-twice.md), [objects](bug-late-put-after-erase.md) and [operators' commands](bug-late-command-undoes-a-later-one.md).
- **Tests:** `TestAChangeThatWasGivenUpUndoesNoLaterOne` in internal/meta/catalog.
- **Changed tests:** `TestWhatFreesNothingWritesNothingToACrowdedGroup` demanded that unchanged rules write nothing, which is this bug. For that call it now demands that the group's rows and bytes do not grow. Ledgers keep no old values, so that is the room which the test guards.
- **Cost:** A repeated setting takes one write and one more in each group, and the bucket's changes under way take a second try. An abort takes another try for each part that lands meanwhile.
- **Second reader:** found that one call could hide a small leak. The test now makes 50 under the same bound, and is named `TestWhatFreesNothingAddsNothingToACrowdedGroup`.
