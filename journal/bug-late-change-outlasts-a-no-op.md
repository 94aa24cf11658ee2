# A late change outlasted a request that found its work done

**Fixed.** A change that had been given up could land after a repeated CompleteMultipartUpload, an `undelete` with nothing to do, `bucket public` or `bucket confirm`.

- **How it showed:** Tests held a transaction back. A delete then hid an object that `undelete` had reported as unchanged, and the last step of a DeleteBucket removed a bucket that had just been made public. It was not tried on real processes.
- **Found by:** reading, during the [attacks on the earlier fixes](attacks-on-0-2-1.md).
- **Cause:** These four wrote nothing that the late change compares, against [the rule](bug-late-suspend.md).
- **Fix:** A repeated completion writes its version's rows anew, keeping to the key's rounds, and then looks again. `undelete` first advances the bucket's record in every group. The two commands on a bucket write its record.
- **Not chosen:** To have the completion write the bucket's record too. A key that may only add could then starve all of the bucket's writers.
- **Tests:** `TestAChangeThatWasGivenUpUndoesNoLaterOne` and `TestADeleteOfABucketThatWasGivenUpUndoesNoLaterCommand` in internal/meta/catalog, `TestARepeatedCompletionWritesItsRecordAnew` in internal/gateway/s3, and `TestADeleteThatWasGivenUpDoesNotOutlastARunWithNothingToDo` in internal/ops/undelete.
- **Cost:** A repeated completion takes a write and up to three more reads. When an `undelete` begins, the bucket's changes under way take a second try.
