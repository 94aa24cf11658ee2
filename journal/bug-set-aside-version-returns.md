# A version that was set aside returned in a later restore

**Fixed.** If a catalog group was lost twice, and the second restore had no backup from after the first, a deleted or refused version that the first had put in `regrow-set-aside` could become current under its old key.

- **How it showed:** in one of eight random runs of writes, deletes and two losses each, a key that had been deleted could be read again. In another, a write that had got 403 took the place of a write-once object.
- **Cause:** a version that is set aside keeps its stripes, whose labels name its old key. It has an owner, so it did not hold back the [verdicts](verdicts.md) on that key. Once those were freed, it looked like a lone write.
- **Fix:** a gateway stores a verdict that says "set aside" on each object of that bucket: after a restore, once in `audit_every`, and before the object is deleted or replaced. The group records when it last did, and healers free no verdict
  from then on. A restore gives such a version no key, also if an old backup or copy has it as current. To hold all verdicts back until the bucket is emptied would have left them without a bound.
- **Also mended:** a merge can set aside the old copy of a recoded object. If that was then recoded too, a restore took the two copies for one write, and dropped the one that was current.
- **Test:** `TestAVersionThatWasSetAsideDoesNotReturnInTheNextRestore` in test/replay_test.go, `TestWhatIsSetAsideHasAVerdictUntilItIsGone` in internal/meta/catalog, and `TestACopyStaysCurrentThoughItsOriginalWasSetAside` in internal/ops/recovery.
- **Cost:** a new kind of verdict, and one key in a catalog group. While the bucket holds anything, verdicts last up to one `audit_every` longer, a delete there takes one more verdict, and the restore of a group that is behind reads its records twice.
- **Tried to break it:** a second engineer, who wrote none of it, showed that a key was left empty if the version that was set aside had the highest revision, as after a rollback. That is [mended](bug-two-histories.md).
  They read the hold on the verdicts, deletes from the bucket, recoded copies and multipart objects, and found nothing more.
