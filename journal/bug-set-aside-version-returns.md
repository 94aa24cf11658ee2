# A version that was set aside returns in a later restore

**Open.** If a catalog group is lost twice, and the second restore has no backup from after the first, a deleted or refused version that the first put in `regrow-set-aside` can become current under its old key.

- **How it showed:** in one of eight random runs of writes, deletes and two losses each, a key that had been deleted could be read again.
- **Cause:** a version that is set aside keeps its stripes, whose labels name its old key. It has an owner, so it does not hold back the [verdicts](verdicts.md) on that key. Once those are freed, it looks like a lone write.
- **Until it is fixed:** take a backup after each restore, and empty `regrow-set-aside`.
- **Fix to try:** have the audit hold verdicts back behind the oldest stripe of that bucket, and have the restore store a verdict that says that the version was set aside. Nobody has tried either.
- **Test:** `TestAVersionThatWasSetAsideDoesNotReturnInTheNextRestore` in test/bug_set_aside_version_returns_test.go, marked as expected to fail.
