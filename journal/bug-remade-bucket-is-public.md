# A bucket that was made again was public for a second

**Fixed.** If a public bucket was deleted and made again, other gateways gave the new bucket's objects to anyone for up to a second.

- **How it showed:** An unsigned GET at a second gateway got 200 and the bytes of an object in a bucket that had never been public (2 of 2).
- **Found by:** a tester of the S3 clients.
- **Cause:** Gateways cache the public key by the bucket's name, and nothing tied it to one bucket of that name.
- **Fix:** The key has always held the time at which its bucket was made. Each lookup for an anonymous reader compares that with the bucket that it finds, in the same read as the object. So a request that stalls is covered too.
  CORS rules, which give no access, lingered for a second until [a later fix](bug-remade-bucket-keeps-cors.md).
- **Test:** `TestABucketThatIsMadeAgainIsPrivateAtEveryGatewayAtOnce` in internal/gateway/s3.
- **Cost:** None.
- **Tried to break it:** A second tester sent 8,000 anonymous reads to three gateways while a bucket was made again six times. None got 200. Publishing again works, also after a restore.
