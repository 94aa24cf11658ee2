# Many open uploads could fail all writes of a bucket with a quota

**Fixed.** Any key that may write could open so many uploads that no gateway could add them up in time, and the bucket's writes failed.

- **How it showed:** It was computed to begin at about 300,000 uploads, and never run.
- **Found by:** reading.
- **Cause:** Open parts count against a quota, and each gateway goes through the uploads once a second.
- **Fix:** A bucket with a quota takes no new upload while it has 50,000 open. Other writes, parts and completions go on.
- **Not chosen:** A total of parts for each bucket needs the bucket's name in the parts' keys, which is a new format.
- **What remains:** A bucket can have more from before it got its quota.
- **Tests:** `TestABucketWithAQuotaTakesNoMoreUploadsThanItCanSurvey` in internal/meta/catalog.
- **Cost:** A new limit, with 403 `QuotaExceeded`.
