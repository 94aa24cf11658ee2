# A cache kept a version that had been erased

**Fixed.** When a key's `Last-Modified` went back, `If-Modified-Since` got 304 for changed bytes.

- **How it showed:** The newest version was erased, and a cache that held it was told that nothing had changed (the case `last_modified_goes_back`). A write after one by a clock over 10 s ahead did the same.
- **Found by:** testing S3 clients on real processes, and the outside check for the clock.
- **Cause:** The condition went by the current version's own date, which it must keep, as in S3.
- **Fix:** A record can say until when its key may have shown another version. Erasing the newest sets that in the one under it, and so does a write that is dated before what it follows. Any date between the two counts as changed, for `If-Unmodified-Since` too. The version's own date, and reads by id, get 304 as before.
- **Not chosen:** To give 304 only for the exact date would fail clients that send their own time. The cells are shared, so most keys would seem changed.
- **What remains:** Versions that share a second were [dealt with later](bug-shared-second-gives-false-304.md). A gateway of 0.2.0 ignores the field, and drops it when it recodes the object.
- **Tests:** `TestAKeyHasChangedSinceTheDateOfAVersionThatWasErased` in internal/gateway/s3, and `TestAKeyWhoseDateGoesBackHasChangedSinceTheLaterOne` in internal/meta/catalog.
- **Cost:** One more put when the newest version is erased, and 10 bytes in that record.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
