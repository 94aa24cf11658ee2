# Over HTTPS, a write that was given up undid a later one

**Fixed.** A PUT or DELETE that had timed out at a stalled gateway was carried out when the gateway woke, on top of a later, acknowledged PUT. Without versioning, the later bytes were gone. It took no fault beyond that pause.

- **Found by:** a tester (a model), with Python's asyncio on real processes. No lab serves HTTPS, and every installed cluster does.
- **Cause:** asyncio closes TLS, and keeps TCP open for up to 30 s for the server's answer. The gateway looked only for TCP's close. Its test did run over HTTPS, but closed the socket beneath.
- **Fix:** the watch now lies above TLS (`gateway/s3/watch.go`). Before each try of a change it reads what has arrived, without waiting. A second tester (a model) got past that with a DELETE whose body nobody read, so such a body is now read and dropped.
- **Test:** the scheme "TLS alone" in `TestNoChangeIsMadeOnceItsClientHasClosed`.
- **Cost:** over HTTPS, one more `poll` and a reset of a timer for each try of a change.
- **Behind pipelined requests:** the watch kept 4 KiB, and did not see a close that lay beyond them. Now each look reads all that has arrived, and keeps it in 16 MiB that all connections share. Without room it drops the bytes. The answer then says `Connection: close`, and HTTP has the client send the rest again.
  On real processes, with 40 kB behind each DELETE, 0.3.0 undid 4 of 4 later PUTs and the fix none. `TestPipelinedRequestsAreDroppedOnlyWithoutRoomAndHideNoCloseOfTLS` checks both ways.
- **Its cost:** that memory. A client that pipelines more behind a change over HTTPS must connect again.
- **Not chosen:** to drop all beyond 4 KiB, which was built first and failed an older test that pipelines three PUTs. Or to keep all that has arrived, which has no bound while the client goes on sending. Or to peek at the socket for the closing record, which TLS 1.3 makes look like data.
