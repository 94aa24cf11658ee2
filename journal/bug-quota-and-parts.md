# Uploads in parts passed a quota without limit

**Fixed.** Unfinished uploads did not count towards a bucket's quota, so a client could store any amount, and complete it all at once.

- **How it showed:** Six uploads that were sent over a minute and completed together left 36 MB in a quota of 8 MB.
- **Cause:** Usage counted only objects.
- **Fix:** The gateway that keeps a group's usage also adds up the parts of open uploads, in buckets with a quota. A PUT, copy or part must fit beside them.
- **Test:** `TestUploadsInPartsPassAQuotaByNoMoreThanAFewSecondsOfWrites` in test/quota_test.go.
- **Cost:** A new field in the usage record, which 0.1.0 ignores. That gateway reads the open uploads from its own site's member about once a second. An
  abandoned upload now uses quota until it is aborted or expires.
- **Tried to break it:** A second engineer, who wrote none of it, found that a completed upload counted twice for up to two seconds, which refused correct
  writes. That is mended: `TestACompletedUploadCountsOnce`.
