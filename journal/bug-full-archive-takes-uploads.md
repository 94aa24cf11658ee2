# A full archive took new uploads and buckets

**Fixed.** A full archive still took `CreateMultipartUpload`, empty parts and new buckets. Their verdicts went into the room that nodes keep for those of deletes, and are stored again for as long as they last. Clients that kept trying to upload could so have stopped deletes in the end.

- **Found by:** a tester, by reading. The author showed that they were taken, and did not use the room up: that takes about 13 million of them for each terabyte of disks.
- **Cause:** every change that has a verdict and no data was treated as a delete is.
- **Fix:** those three get 507 while a PUT does, after the same wait for room.
- **A bug of that fix:** CreateBucket of a bucket that exists got 507 too, and not 409, as a tester of the S3 front noticed. So it did in a crowded catalog group. It now looks for the bucket first, which costs a new one a round trip.
  The test is `TestABucketThatExistsIsToldSoThoughThereIsNoRoomForANewOne` in internal/meta/catalog.
- **What remains:** a delete of an absent key has a verdict too, since it may repeat one that had none. Those are freed in two or three days.
- **Test:** `TestAFullArchiveTakesNoNewBucketOrUpload` in test/empty_test.go.
- **Tried to break it:** A second tester read the change, and ran nothing on real processes. Its test fails without the fix.
- **Cost:** a client hears of a full archive when it begins an upload, and not at its first part. No bucket can be made until there is room.
