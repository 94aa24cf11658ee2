# An import guessed at what the source meant

**Fixed.** A timeout, a redirect or an empty answer passed for "no Object Lock", and `<Error>` in a 200 for "no versions" or "no tags". Keys were skipped after a marker that the source had not encoded. 200 archived objects ended every run. SeaweedFS's old versions and locked buckets failed, and all of a MinIO with `--no-compat` was called damaged.

- **Found by:** a review (a model) with mock servers, and testers (models) with the real stores.
- **Cause:** the importer had its own S3 client, which went by the status alone and read any document as the one that it had asked for. It also relied on `If-Match` beside a version id.
- **Fix:** the SDK makes the calls and the retries. Only a whole document with the right root, or a listed code, means "none". A listing goes on from its last key. A read compares the answer's ETag. Only failures that are not about their key end a run. [The design](import.md#proof) says how random ETags are known.
- **Cost:** a store that says "none" in an unknown way fails, until its code is listed.
- **Test:** source_test.go in internal/ops/importer, and the tests with MinIO and SeaweedFS in test/lab/s3.
