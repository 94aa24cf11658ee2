# Answers that take longer than a client waits

**Problem.** A copy answered only when it was done. One of 560 MB on slow links outlasted the aws CLI's read timeout of 60 s. The client hung up, which ended the copy, and tried again: five tries, 3.5 GB between sites, and no object.

| option | |
|---|---|
| Let the copy go on without its client | A retry would have to find it, and no change may be made once its client has gone. |
| Send `100 Continue` or `102 Processing` now and then | It keeps the true status. But Python's client skips only the first kind, and older Go clients give up after five. Not built. |
| Say 200 early to every client, and put a failure in the body, as S3 does | It loses data. Against a mock that answered so, `gdal.Rename` of GDAL 3.6.2 took the failed copy for a success, deleted the source and returned 0. |
| The same, except for GDAL | That GDAL sends no `User-Agent`, and any script may make the same mistake. |
| Only to clients that send `amz-sdk-invocation-id` | That is every current SDK of AWS, but also old copies of those for C++ and Rust, which other programs bundle. We could not show that those read the body. |
| **Say 200 early only to clients that are known to read the body** | Taken. At worst another client times out, as before, which is an error that it sees. |

Older releases of botocore look for an `Error` document only after the two copies and a completion. They would read one after a batch delete as a batch without failures. So that breaks the connection.

The early 200 waits until the request has passed its checks, so that a missing source or a failed condition keeps its 404 or 412 however slow the catalog is.
The first draft also waited for the source's first bytes. Those come with a whole stripe of up to 64 MiB, which on a slow link is itself too long.

The operation runs in a goroutine and fills a response of its own, while the HTTP server streams the spaces. Writing them straight to the socket would have been shorter, but could overtake an earlier answer in a pipeline.

**Result.** On links of 40 Mbit/s, aws CLI 2.9 and 2.36 and rclone 1.60 and 1.73 each copied 100 MiB at the same time, with a read timeout of 2 s and no retries. All four succeeded, after 47 to 49 s.
With their site cut off in mid-copy, all four reported an error.

## The other answers

| | why it is not kept alive |
|---|---|
| PUT, UploadPart | The ETag is a header. After the body's last byte at most two stripes are left to store, whatever its size. |
| GET | Its body is the object. It is silent while one stripe is fetched. |
| DELETE, and the other changes | Each is one change to the catalog and one verdict. |
| listings | A page has at most 1,000 entries, which are read in batches. |

**Tests:** `keepalive_test.go` in internal/gateway/s3.
