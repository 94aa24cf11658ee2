# minio-go's conditional upload and the JavaScript SDK's presigned PUT were refused

**Fixed.** minio-go sends `If-None-Match` when it begins a multipart upload, and got 501. The JavaScript SDK puts the CRC32 of an empty body in a presigned URL, and any real body got `BadDigest`.

- **Found by:** [a test of the S3 clients](bug-sdk-false-refusals.md).
- **Cause:** Conditions were taken only at the completion, and every checksum in a URL was verified.
- **Fix:** The upload's record keeps the condition, and the completion must meet both that and its own. To ignore it would be unsafe for a client that does not repeat it.
  A gateway of 0.2.0 would ignore it, so it gets 501 until the upgrade is finished.
  The CRC32 of nothing is left out if the request has a body and the URL says that an SDK chose the algorithm. Any other checksum in a URL still binds.
- **Tests:** those in internal/gateway/s3/bug_conditional_upload_is_refused_test.go. They send the clients' headers and parameters; the two SDKs themselves were not run.
- **Cost:** One more field in an upload's record. A URL that pins an empty body in just that form now takes any body.

## What S3 does

We could not try S3 itself. These are other people's reports.

| request | S3 | regrow |
|---|---|---|
| a checksum in a presigned URL's query | ignores it (aws/aws-sdk-go-v2 issue 2610), though later reports in other trackers say that it refuses | verifies it, but for the SDK's placeholder |
| a PUT of unstated length | refuses it with 501 (JuliaWeb/HTTP.jl issue 98) | refuses it with 411, so this is no bug |
| `If-Match` on a delete of an absent key | 404 (ministackorg/ministack issue 1475) | the same |
