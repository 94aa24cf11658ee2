# A repeated completion got a false 503

**Fixed.** If a CompleteMultipartUpload was repeated after it had succeeded, and the key was changed at that moment, the repeat got 503 and was told that the write had been given up.

- **How it showed:** One failed request during maintenance, and then 10 of 120 such races with no fault.
- **Found by:** the outside check of the promises.
- **Cause:** The repeat looks the object up, and stores its verdict again. A change between the two gave the error of a write that is too old.
- **Fix:** That has an error of its own, and the answer is 404 `NoSuchUpload`, as it is if the change comes a moment sooner.
- **Test:** `TestARepeatedCompletionThatIsOvertakenIsToldThatTheUploadHasEnded` in internal/gateway/s3.
- **Changed test:** `TestEveryDecisionHasAVerdictWithItsPlaceInHistory` demands the new error in place of the old, and nothing else differs.
- **Tried to break it:** A second tester raced 192 repeats with a PUT or a delete on real processes. 13 got 200 and the rest `NoSuchUpload`, and none undid its rival. The test fails without the fix, and the changed one was read and is as strict.
- **Cost:** None.
