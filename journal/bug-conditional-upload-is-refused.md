# minio-go's conditional multipart upload gets 501

**Open.** minio-go sends `If-None-Match` when it begins an upload, and regrow takes conditions only at the completion.

- **How it showed:** CreateMultipartUpload with `If-None-Match: *` got 501.
- **Found by:** [a test of the S3 clients](bug-sdk-false-refusals.md).
- **Cause:** `conditional` in gateway/s3/route.go does not list that operation.
- **Test:** `TestAnUploadMayBeginWithACondition` in internal/gateway/s3.
- **What a fix needs:** The upload's record must keep the condition. To ignore it would be unsafe for a client that does not repeat it. No fix was tried.
