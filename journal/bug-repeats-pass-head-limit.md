# Repeats of Content-Length passed the limit on a head

**Fixed.** A request's head could be of any size, if the excess was repeats of its `Content-Length`. That took no memory, but anyone could have a gateway read them for 20 s.

- **Found by:** a tester of the S3 clients.
- **Cause:** Repeats are [left out](bug-small-false-refusals.md) before the HTTP server, which enforces the limit, sees them.
- **Fix:** Their bytes are counted. Once the head is over 16 KiB, the server is given as many in their place, and refuses it as any other.
- **Test:** `TestRepeatsCountTowardsTheLimitOnAHead` in internal/gateway/s3, at the limit and one byte over.
- **Tried to break it:** A second tester sent real gateways heads of up to 950 kB of repeats, whole and in pieces. Those of up to 16,373 bytes were served, and those from 16,392 got 400. The test fails without the fix.
- **Cost:** None.
