# A bucket that is made again keeps its CORS rules for a second

**Open.** For about a second after a bucket is deleted and made again, other gateways may still apply the old one's CORS rules. That gives no access to an object.

- **Found by:** a tester of the S3 clients, with [the same fault for public buckets](bug-remade-bucket-is-public.md), which is fixed.
- **Cause:** Gateways cache the rules by the bucket's name, and a preflight reads nothing else.
- **What was tried:** A gateway drops the rules when an anonymous read finds the new bucket, which does not help a preflight. An exact answer needs a quorum, so anyone could have a gateway cross a link with each preflight,
  and every request from a page would take a round trip longer. That was not attempted.
- **Test:** `TestABucketThatIsMadeAgainHasNoCORSRulesAtAnyGateway` in internal/gateway/s3, which is expected to fail.
