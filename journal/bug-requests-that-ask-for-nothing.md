# Valid requests were refused for an extra name, or at the edge of a limit

**Fixed.**

## Names that ask for nothing

- **How it showed:** aws CLI 2.36 could not `cp`, `mv` or `sync` an object under 8 MB between S3 paths. It sends `x-amz-object-annotation-directive: EXCLUDE`, and got 501. So did a public read with `?v=3`, or with a CDN's `x-amz-cf-id`.
- **Cause:** every parameter and `x-amz-` header that was not on a list was refused. The tests drove only Debian's aws CLI 2.9.

| option | |
|---|---|
| Add those names to the list | The next release of a client would break again. |
| Ignore every unknown name, as S3 does | S3 knows all of its own. To us `PUT /key?annotation` was unknown too, and would have overwritten the object with its annotation. |
| **Ignore unknown names in reads. In changes, ignore those whose form shows that they ask for nothing** | Taken. Such forms are an empty header, a `-directive` about a property that no object has, and a parameter with a value, since S3 names its operations without one. |

The lists in `extras.go` come from the S3 model of aws CLI 2.36.47. A new header with a value still gets 501 in a change, since it may ask for a lock or for encryption. The tests of current clients are there to find those.

Three things turned up on the way.

- A public link with a CDN's `Expires` or `Signature` was taken for a presigned URL of version 2.
- With an empty `X-Amz-Signature=` in the query, `x-amz-acl=public-read` beside it was neither honoured nor refused.
- The first draft judged a parameter by its target alone. `DELETE /bucket/?uploadId=1`, an abort with an empty key, would then have deleted an empty bucket.

## The region

A refused HEAD has no body, and lacked `x-amz-bucket-region`. So a client that was set to another region could not learn the right one. Every refusal has it now.

## S3's limits, each at its worst

| request | before |
|---|---|
| a range with a number of 2^63 or more, `Bytes=`, or spaces | 200 and the whole object |
| a range past the end | 416 without `Content-Range` |
| XML that declares `us-ascii`, as Python's does by default | `MalformedXML` |
| 1,000 keys of 1,024 bytes in a batch, each byte written as `&quot;` | 6.2 MB, over the limit of 4 MiB |
| 10,000 parts with SHA-512, making 5.4 TB; a URL presigned for 7 days; the longest key with 8 KiB of headers, through a copy and a restore | no fault found |

XML in another encoding is refused by name if it has a byte beyond ASCII. No client that we know sends that, and a batch that is misread deletes other keys.
CORS rules keep their limit of 4 KiB, where S3 has 64, since they lie in the bucket's record.

- **Tests:** `extras_test.go` and `limits_test.go` in internal/gateway/s3, `TestTheLongestKeysAndHeadersAreCopiedAndRestored`, `TestCurrentAWSCLI` and `TestCurrentRclone`.
