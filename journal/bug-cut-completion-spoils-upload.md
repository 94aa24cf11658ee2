# A completion that was cut short cost an upload its owner, or its life, in a restore

**Fixed.** An upload was begun in the lost time, a gateway died while completing it, and the restore did not take that completion. A key that may only add then got 403 for its own upload. If a part had been sent again and the old one freed, the upload and its acknowledged parts were gone.

- **Found by:** a tester, by reading. The author showed it, and found the second half while doing so.
- **Cause:** uploads that only a verdict knows were added after the fragments had been gone through, and not at all if they had a completion's trace.
- **Fix:** they are added before, and are then treated just as the open uploads of a backup are.
- **Test:** `TestAnUploadWhoseCompletionWasCutShortGoesOnAfterARestore` in test/empty_test.go.
- **Tried to break it:** A second tester read the change, and ran nothing on real processes. Its test fails without the fix.
- **Cost:** none.
