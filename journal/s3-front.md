# The S3 front

**Problem.** Speak S3 to real clients, add no cross-site round trip to a request, never pretend, and let no client hurt
the others.

Figures are from a 32-core VM that was badly overloaded by other work (load 45 to 130).

## How much of versitygw

The starting design was `s3api.New` with a backend of ours. We read it and did not build it, so there are no numbers for it:

- It opens its own listener and hides its HTTP server, so there is nowhere to set timeouts.
- Its router falls through. `PUT /b/k?anything-new` is a PutObject, and headers that a controller does not know never
  reach the backend. To refuse those we would have needed a routing table of our own in front of its one.
- Each request asks the backend for the bucket's ACL, and writes for its lock settings. We would have answered with
  constants and checked keys elsewhere.

So we kept what is hard and dangerous (signatures, chunk decoding, CRC combining, error bodies), and wrote a table of 23
operations with the parameters and headers that each honours. The price: we call functions that versitygw exports but
may not think of as its interface, and we word the XML answers ourselves.

## What its checks let through

Found by reading, unless said otherwise. Each has a test in `internal/gateway/s3`.

| | what we do |
|---|---|
| A signed chunk's signature is checked when the next header comes. A body that ends right after its last data is accepted with that chunk unchecked. | The decoder is never shown the end of the connection, only the closing chunk. |
| A negative chunk size is used as a slice bound. | Recover, and answer `IncompleteBody`. |
| An unsigned trailer is buffered without limit. | Each read may take only twice what it returns, and 16 KiB. |
| A presigned URL dated ahead works from now until a week after that date. Found by a test. | Refuse dates more than 15 minutes ahead. |

One scare was ours. The first run of the access test let a wrong secret into all 23 operations. The AWS SDK's signer
caches keys by their id, so the test had been signing with the right secret.

## Round trips

A GET starts to fetch from the local replica's guess while the linearizable lookup runs. With `lab up --rtt 200ms`, boto3
and a key that is not root, the median of 11 requests in round trips, at each site:

| | a | b | c | d | goal |
|---|---|---|---|---|---|
| 64 KiB range of a 60 MB object | 1.09 | 2.06 | 2.06 | 2.05 | 2.5 |
| HEAD, which is the lookup alone | 1.06 | 2.06 | 2.05 | 2.06 | |
| 4 kB PUT | 2.18 | 3.14 | 3.15 | 3.14 | 3.5 |

The fetch hides wholly behind the lookup, which takes two round trips except (we suppose) beside etcd's leader.

## Slow clients

We first thought a minimum speed was enough: 64 KiB in 20 s. Then a test left 100 downloads of 60 MB unread, and read
two objects beside them. That took **64 s**. Each download held a stripe of the archive's shared memory until it was
dropped, and one that kept up 3 kB/s would never have been.

- A higher minimum drops honest clients on poor lines.
- Giving the memory back whenever a client is slow refetches the read-ahead over billed links, for every such client.
- **Chosen:** 16 slow downloads may keep theirs. Others give it back after 2 s and go on in 256 KiB pieces. The same two
  reads took **1.5 s**, now beside 100 downloads that trickle and are never dropped.

That costs a copy: the archive's buffer cannot be taken back while a write to the client is blocked on it. One stream
went at 1.1 to 1.6 GB/s before and 1.2 to 1.5 after, in three alternating runs, so the noise hid the cost.

An upload cannot give its stripe back, so there the few (48) get patience and the rest 2 s. Beside 300 stalled uploads, a
60 MB write took 4.6 s.

## Speed of this layer alone

`go test -run '^$' -bench . -benchtime 2s ./internal/gateway/s3`, with the client and a one-member etcd in the same process and an
archive that keeps nothing. One run, at load 105 to 130:

| | one at a time | 32 at once |
|---|---|---|
| GET 4 kB | 1.2 ms | 11,100 a second |
| PUT 4 kB | 2.7 ms | 2,000 a second |
| GET 60 MB | 2.8 GB/s | 38 GB/s |
| PUT 60 MB | 0.36 GB/s (0.59 in an earlier run at load 45) | 14 GB/s |

One PUT cannot beat the MD5 of its ETag, about 0.66 GB/s. That runs on its own goroutine, from copies.

## What s3-tests found

Bucket names with `..` or `.-` were accepted. ListObjects URL-encoded its `Prefix`, which boto3 does not decode.
`If-None-Match` with a tag was refused on writes. Form uploads and version 2 signatures got errors that did not say
what was wrong. Fixing the last lowered the count of passes: some tests of those features had passed only because
they expected a 403.
