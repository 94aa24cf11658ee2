# A connection that said nothing held up a gateway's stop for 30 s

**Fixed.** It took an S3 port with TLS. No request failed.

- **Found by:** following a lead from a test on real processes. Without TLS, silent sockets cost 5 s.
- **Cause:** The HTTP server closes idle connections when it stops, but knows of one only after its handshake.
- **Fix:** Handshakes end 5 s into a stop.
- **Test:** `TestAStopDoesNotWaitForAHandshakeThatNeverComes` in internal/gateway/s3.
- **How it was attacked:** Silent sockets on each of a real gateway's ports, without TLS, cost under 5 s. A used connection that has sent half of its next request keeps its 20 s, since that request is under way.
- **Cost:** None.
