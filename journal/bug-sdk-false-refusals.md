# Four more wrong answers to SDKs

**Fixed.** A copy could read the wrong source, and three kinds of correct request failed.

Found by: a tester of the S3 clients, with minio-go 7 and aws-sdk-go 1. Each showed every time, with no fault.

| how it showed | cause | fix |
|---|---|---|
| A copy of `a b`, with its source written as `a+b` by Go's `QueryEscape` or Java's `URLEncoder`, got 404, or the bytes of the key `a+b`. | We took a plus for itself. | It is a space, as reports in the trackers of AWS's SDKs show it to be in S3. We could not try S3 itself. |
| minio-go's PUTs with a signed trailer got `BadDigest`. | It ends the checksum with one more line feed, which the decoder took for part of it. | That byte is left out. It lies at a fixed distance from the body's end, where a plain trailer has base64. |
| minio-go took GetObjectAttributes for unsupported. | It takes an `ETag` header for a sign of a plain GET. | None is sent. |
| A presigned PUT that pins its body's SHA-256 got 403. | aws-sdk-go signs that hash, where versitygw expects `UNSIGNED-PAYLOAD`. | Either signature is good. The body is checked against the hash, as before. |

- **Tests:** `TestAPlusInACopysSourceIsASpace`, `TestASignedTrailerMayEndInOneMoreLineFeed`, `TestAttributesComeWithoutAnETagHeader` and `TestAPresignedURLMaySignItsBodysHash` in internal/gateway/s3.
- **Tried to break it:** A second tester sent a real gateway 400 signed trailers, split at the line feed, with bodies of line feeds, wrong checksums, and cut or padded ends. Each was stored exactly or refused, and no sound one was refused. 19 variations of a presigned URL that pins a hash, such as an expired one, another body or another key, were all refused. The plus and the `ETag` were only read. The tests of the trailer and the plus fail without their fixes, and that of the URL fails if its signature is not compared.
- **Cost:** A client that leaves a plus in a copy's source unencoded must now write `%2B`, as for S3.
- **Left then, and [fixed since](bug-conditional-upload-is-refused.md):** A presigned URL of the JavaScript SDK carries, by default, the checksum of an empty body. We verify every checksum, so [S3](../docs/s3.md) names the setting. minio-go sends a conditional upload's `If-None-Match` at its start too, and gets 501.
