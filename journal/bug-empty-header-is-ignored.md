# A copy from an empty source emptied its destination

**Fixed.** This lost the object that was there.

- **How it showed:** `aws s3api copy-object --copy-source "$SRC"` with the variable unset got 200, and left an object of no bytes. An empty `Content-MD5` was likewise ignored at random, and a batch delete with an empty `<ETag>` deleted without a condition.
- **Found by:** a tester of the S3 clients.
- **Cause:** the gateway took a nil value for an absent header. For an empty one, fasthttp gives nil or not, depending on the header's place and on earlier requests. The copy was then routed as a PUT.
- **Fix:** both places ask whether the header is there, and no other compares a header with nil. A batch's `ETag` is told from none, and an empty one fails as an empty `If-Match` does.
- **Test:** `TestAnEmptyHeaderIsNotTakenForAnAbsentOne` in internal/gateway/s3.
- **Tried to break it:** On real processes the aws CLI, rclone, s3cmd and restic still stored, read and deleted, and the first three copied. An empty copy source, also in a presigned query, and an empty digest, checksum, `If-Match` or batch `ETag` changed nothing. An empty `If-None-Match` matches nothing, so that PUT goes through.
- **Cost:** an empty `Content-MD5` now always gets `InvalidDigest`.
