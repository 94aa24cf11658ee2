# Virtual hosts

The gateway read every request as path-style. The JavaScript SDK puts the bucket in the host by default, so its PUT of `raw/x.tif` to the
bucket `js-sdk` overwrote `x.tif` in the bucket `raw`. The signature was good, since it covers the host and the path as they were sent.
`TestAVirtualHostNamesTheBucket` showed the same before the change.

## What to do with a host that we do not know

| option | why not |
|---|---|
| Read it as path-style. versitygw's own host parser does. | That is the bug, for everyone who has not set the domain yet. |
| Take the first label for a bucket if such a bucket exists. | A PUT to a bucket that is mistyped, or not made yet, is still misread. And making a bucket named `s3` would change the meaning of every request to `s3.example.org`. |
| **Refuse it, and name the setting.** | Chosen. The price is that a load balancer's name must be listed in `domains`. |

An IP address, or a name without a dot, cannot hold a bucket, so those need no setting. A list such as `s3.example.org` and `east.s3.example.org`
is refused when the file is read: the second is also the bucket `east` of the first.

The host now decides what is read, so it must be the one that was signed. A request can name two, one in its request line and one
in its header. Those that differ are refused (`TestASignatureHoldsForItsOwnHostAlone`).

## A wrong guess

With the unit tests passing, the JavaScript SDK could not connect to a lab at all. Each lab listens on a loopback address of its own, and
`BUCKET.localhost` leads to 127.0.0.1. Moving labs there would have let them collide, so a lab's gateway listens on both when it can.

The JavaScript SDK v3, boto3 with `addressing_style: virtual` and curl were then run by hand against a lab, and s3cmd is in `TestS3cmd`. The machine's
resolver did not know `*.localhost`, so the SDK was given a lookup function, and boto3 and s3cmd had the gateway as their proxy.
