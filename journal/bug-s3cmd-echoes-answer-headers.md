# s3cmd could not modify an object with a tag or a lifecycle rule

**Fixed.** `s3cmd modify`, and its copies in parts, got 501 for `x-amz-tagging-count` or `x-amz-expiration`. Nothing was changed.

- **Found by:** a tester (a model), with the real client.
- **Cause:** s3cmd sends back the headers of a HEAD that it does not know, and a change refuses any `x-amz-` header that it would leave undone.
- **Fix:** the headers that only answers have ask for nothing, and are ignored.
- **Test:** the idle headers in `gateway/s3/extras_test.go`.
- **Cost:** none.
