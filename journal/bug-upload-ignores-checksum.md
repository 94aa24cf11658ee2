# A checksum that was sent at the start of an upload was ignored

**Fixed.** CreateMultipartUpload accepted a value such as `x-amz-checksum-crc32`, and dropped it. A client could take the upload for verified against it.

- **Found by:** testers of the S3 clients.
- **Cause:** Headers under `x-amz-checksum-` are left to each operation, and this one read only the algorithm and the type.
- **Fix:** It gets 501, as any header that we do not honour, and an unknown algorithm gets 400. S3 defines no such header there. The whole object's checksum belongs with the completion, which verifies it.
- **Test:** `TestAChecksumThatWouldNeverBeVerifiedBeginsNoUpload` in internal/gateway/s3.
- **Tried to break it:** A second tester only read the change, and saw the test fail without it.
- **Cost:** A client that sends one there must stop.
