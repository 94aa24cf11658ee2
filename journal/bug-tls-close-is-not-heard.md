# Over HTTPS, a write that was given up undid a later one

**Fixed.** A PUT or DELETE that had timed out at a stalled gateway was carried out when the gateway woke, on top of a later, acknowledged PUT. Without versioning, the later bytes were gone. It took no fault beyond that pause.

- **Found by:** a tester (a model), with Python's asyncio on real processes. No lab serves HTTPS, and every installed cluster does.
- **Cause:** asyncio closes TLS, and keeps TCP open for up to 30 s for the server's answer. The gateway looked only for TCP's close. Its test did run over HTTPS, but closed the socket beneath.
- **Fix:** the watch now lies above TLS (`gateway/s3/watch.go`). Before each try of a change it reads what has arrived, without waiting. A second tester (a model) got past that with a DELETE whose body nobody read, so such a body is now read and dropped.
- **Test:** the scheme "TLS alone" in `TestNoChangeIsMadeOnceItsClientHasClosed`.
- **Cost:** over HTTPS, one more `poll` and a reset of a timer for each try of a change.
- **What remains:** if a client has pipelined over 4 KiB of requests behind the change, only TCP's close is seen.
