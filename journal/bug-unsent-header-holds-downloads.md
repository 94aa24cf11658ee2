# A GET whose header was not taken held shared memory

**Fixed.** A client that pipelined requests and read nothing could keep a download's read-ahead for up to 11 minutes, without one of the few seats for slow clients. Enough of those would stop other clients' reads.

- **Found by:** a tester of the S3 clients, by reading. The author showed it on a connection with no buffers.
- **Cause:** The wait for a client was timed only around the body's bytes. The HTTP server writes the header first, and that blocks if earlier answers have filled the buffers.
- **Fix:** The same alarm runs from the end of the handler until the body begins.
- **Test:** `TestAReaderThatTakesNoHeaderHoldsNoneOfTheArchivesMemory` in internal/gateway/s3.
- **Tried to break it:** A second tester read the fix, and ran 20 connections to a real gateway, once, that each pipelined 12 GETs and stalled before and between the answers. All 240 were right. The gateway's memory was not measured, and nothing showed that a header had blocked.
- **Cost:** One timer for each GET.
- **Ruled out, by reading:** At its limit on connections the HTTP server closes a TLS connection with no handshake and no answer, so a silent client cannot hold up the accepting of others.
