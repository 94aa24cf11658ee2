# An early answer lacked the headers for expiry and encryption

**Fixed.** A copy or completion that took over a second was answered without `x-amz-expiration` and `AES256`.

- **Found by:** a tester (a model).
- **Cause:** The [early 200](long-answers.md) foretold only version ids.
- **Fix:** It foretells these two as well, from the rules that the admission saw and the new version's size and tags. A copy's answer may now begin only once those are known.
- **Cost:** The foretold date counts from the start of the request. So it is a day early if the request runs past midnight UTC, and it misses rules that change meanwhile. To fail a finished copy over a forecast would be worse.
- **Test:** `TestAnEarlyAnswerTellsOfExpiryAndEncryption` in internal/gateway/s3.
