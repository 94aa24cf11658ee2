# A batch of deletes that had failed in full got 200

**Fixed.** A gateway that was cut off answered 200, with an error for every key, so clients did not try again.

- **Found by:** a script on real processes, which cut a site during `s3cmd del -r` and sent a second batch.
- **Cause:** Only a missing bucket failed a batch as a whole.
- **Fix:** If the catalog answered for none of its keys, it gets 503. After an early 200 its connection is broken, as docs/s3.md promises.
- **First attempt:** It still gave each key's error after an early 200, so the SDKs never saw the fix. A script on real processes found that, with three ledgers killed: boto3 returned a success with 20 errors in it, and did not try again. Now it tries again, and deletes all 20 objects.
- **How it was attacked:** With a cut of 12 s on real processes, s3cmd got 503 twice, tried again, and left none of 200 objects.
- **Tests:** `TestABatchThatTheCatalogFailsInFullIsNoSuccess` and `TestABatchThatTheCatalogFailsInFullAfterItsAnswerHasBegunBreaksTheConnection` in internal/gateway/s3.
- **Changed test:** `TestALongAnswerIsKeptAliveAndThenTellsTheOutcome` demanded each key's error from a batch that had failed in full, which is this bug. It makes the same demand of a batch in which one key was refused.
- **Cost:** If the deletes were in doubt, the client's retry may add second delete markers, as that of a single delete may.
- **Not changed:** A batch that has deleted some keys gets 200 and each key's outcome, as in S3. s3cmd does not heed those, and exits with 0. A 503 would hide what was deleted, and its retry would add second delete markers.
