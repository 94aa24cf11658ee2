# A batch of deletes got 404 after it had deleted some keys

**Fixed.** If the bucket was deleted once a batch had emptied it, the whole batch got `NoSuchBucket`. A refusal must mean that nothing has changed.

- **How it showed:** A unit test gave the batch's answer for one success and one missing bucket. The race itself was not run.
- **Found by:** reading the code.
- **Cause:** One key's `NoSuchBucket` became the whole answer.
- **Fix:** That happens only if no key was deleted, or may have been. Otherwise each key has its own outcome.
- **Test:** `TestABatchIsRefusedAsAWholeOnlyIfItHasDeletedNothing` in internal/gateway/s3.
- **Cost:** None.
