# A bucket that was made again kept its CORS rules for a second

**Fixed.** For about a second after a bucket was deleted and made again, other gateways still applied the old one's CORS rules. That gave no access to an object.

- **Found by:** a tester of the S3 clients, with [the same fault for public buckets](bug-remade-bucket-is-public.md).
- **Cause:** Gateways cache the rules by the bucket's name, and a preflight read nothing else.
- **Fix:** Before a cached rule approves anything, a quorum of the key's group says which bucket has the name now. If that is another, its own rules decide. For any request but a preflight this goes on beside the request's own calls.
  If no quorum answers, a preflight gets 503, and another answer has no CORS headers and may not be cached. Nothing is asked if no rule matches, or if the bucket is write-once and so cannot be deleted.
- **Weighed:** To hold up CreateBucket until all caches have lapsed takes 6 s, for a member that lags, and rests on clocks. An earlier try dropped the rules when an anonymous read met the new bucket, which does not help a preflight.
- **Tests:** `TestABucketThatIsMadeAgainHasNoCORSRulesAtAnyGateway` and `TestAPageIsShownAnswersOnlyByTheRulesOfTheBucketThatExists` in internal/gateway/s3.
- **Tried to break it:** A second tester deleted and remade buckets 12 times on real processes, with two catalog groups. None of 288 preflights and GETs that followed, at eight gateways, was approved by an old rule, and all 192 before were. Both tests fail without the fix. A lost quorum was not tried.
- **Cost:** An approved preflight takes a round trip between sites, and waits out an election. Any other approved request makes one more read of the catalog, in parallel. Anyone can cause that read, as they already could with an unknown access key.
