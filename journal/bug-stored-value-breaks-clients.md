# A stored date or header made an object unreadable to clients

**Fixed.** A retention could end in the year 10000, and a Content-Type could have control characters.

- **How it showed:** After a retention until Python's `datetime.max`, boto3, the aws CLI and rclone failed on every GET, and a compliance date cannot be shortened. A link of version 2 stored `text/%00plain`, whose answers Go's client refuses.
- **Found by:** a tester (a model), on real processes.
- **Cause:** The year was checked before the date was rounded up. A link's parameter became a header after the HTTP parser had checked those. A lifecycle rule's date, and the dates that follow from its days, had no bound either.
- **Fix:** Such input is refused, and a retention stops at the last millisecond of 9999. What is stored already is mended on its way out: `tellable` caps those dates, and `headerValue` puts spaces for control characters.
- **Tests:** `TestNoAnswerHasADateAfterTheYear9999` and `TestNoAnswerHasAControlCharacterInAHeader` in internal/gateway/s3.
- **Cost:** A lock "for ever" is up to a millisecond shorter than was asked.
