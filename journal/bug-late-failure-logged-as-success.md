# A copy that failed late was logged as a success

**Fixed.** A copy or completion whose early answer named the wrong version told its client 503, and the access log 200.

- **How it showed:** A test enabled versioning after a copy's answer had begun.
- **Found by:** reading the access rules, and then a script on real processes (`late_error_logged_as_ok`).
- **Cause:** The answer was changed while its body was sent, after the request had been recorded.
- **Fix:** The request settles whether its answer began early before it is recorded, and fails there.
- **Tests:** `TestACopyThatFailsAfterItsAnswerHasBegunIsRecordedAsItsClientHearsIt` in internal/gateway/s3.
- **Cost:** None.
