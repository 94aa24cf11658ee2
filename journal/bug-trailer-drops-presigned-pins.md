# An unsigned header turned off what a presigned URL had pinned

**Fixed.**

- **How it showed:** a presigned PUT had a checksum and metadata in its signed query. With `Trailer: x-amz-checksum-sha256, x-amz-meta-uploader`, it stored other bytes, and no metadata.
- **Found by:** a tester of the S3 clients.
- **Cause:** the gateway copies the query's `x-amz-` parameters into the headers. fasthttp puts a name that `Trailer` announces into a separate list, which the checks that go through all headers do not see.
- **Fix:** `Trailer` is dropped once the signature has been checked. S3's own trailers are announced by `x-amz-trailer`, and are not affected.
- **Test:** `TestNoUnsignedHeaderTurnsOffWhatAPresignedURLPins` in internal/gateway/s3.
- **Tried to break it:** On real processes, with `Trailer` on one line and on two, with `Connection`, with unsigned copies of the pinned headers and with a chunked body. None stored other bytes or lost the metadata.
- **Cost:** none.
- **Left as it is:** the fields of a real HTTP trailer can still be read as headers after the body. That needs a body of unstated length, which a presigned URL may not have.
