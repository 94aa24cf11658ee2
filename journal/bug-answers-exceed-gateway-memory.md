# Answers in XML could take a gateway past its memory

**Fixed.** Each connection kept the buffer of its largest answer, and answers that waited for slow clients were not counted. A key that may only read could run a gateway out of memory, one request at a time.

- **How it showed:** 456 listings of long keys on connections that then lay idle took a gateway of 2 GiB to 2.6 GiB. 181 refused completions that echoed an ETag of 4 MB took it to 3.5 GiB, whether they were read at once or slowly.
- **Found by:** a tester of the S3 clients.
- **Cause:** The [earlier fix](bug-xml-bodies-exceed-gateway-memory.md) counted only requests. The HTTP server never shrinks a connection's buffer.
- **Fix:** An answer of over 16 KiB is taken out of that buffer, and freed once it is sent. If that takes over 2 s it needs room, as a slow upload needs a seat, or its connection is cut. So no quick client waits or is refused,
  which matters for the answer to a change. The room is 1% of `gateway_memory`, out of what the shares leave for connections. An ETag is echoed up to 100 characters.
- **Tests:** `TestAnIdleConnectionKeepsNoLargeAnswer` and `TestFewSlowReadersHoldLargeAnswers` in internal/gateway/s3.
- **Run again:** On real processes 612 such listings left the gateway at 117 MiB, and 400 that were read slowly at 172 MiB.
- **Tried to break it:** A second tester left 82 listings of 5 MB on idle connections of a real gateway, which then had 114 MiB, and 154 unread, with a peak of 329 MiB. Quick clients and those at 1 MB/s got whole answers, and later requests on a connection were right. Both tests fail without the fix.
- **Cost:** While that room is full, a client that takes over 2 s for a listing loses its connection.
- **A later fix:** The answers of the last 2 s were not counted. Listings now get `SlowDown` while all unsent answers take five times that room (`TestNoListingIsMadeWhileTooManyAnswersAreUnsent`).
