# A stalled gateway ran requests whose clients had hung up

**Fixed.** A gateway that woke from a stall ran the writes and deletes whose clients had hung up long before, and so undid later writes.

- **How it showed:** boto3 sent a DELETE to a paused gateway, timed out, closed, deleted the key at another, and wrote it again. The first gateway woke and deleted the new object. Small PUTs brought old bytes back (6 of 6).
- **Found by:** a tester of the S3 clients.
- **Cause:** A connection was watched only from 200 ms after its request, and only if little else was waiting on it. Only writes of bytes heeded the watch at all.
- **Fix:** The catalog asks whether a change is still wanted just before each copy of its transaction. The gateway answers by asking the kernel for the close (`POLLRDHUP`), which needs no read, so TLS and pipelining make no difference.
  A copy that is already out is cancelled, as after any lost answer. A write that was stored whole gets a verdict that it was refused, so no restore brings it back. A client that has closed only for sending hears 503, not 499, if the outcome is unknown.
  No look can cover a stall after it. So the transaction also [requires the version](bug-last-modified-goes-back.md) that was seen before the look, and a second try looks again.
- **What remains:** A close that has not arrived, and two narrow cases of a stall after the last look: see [S3](../docs/s3.md#giving-up-on-a-change). Off Linux there is only the watch. [A key that is absent again](bug-date-before-deleted-version.md) and [a late part](bug-late-part-replaces-a-later-one.md) were mended later.
- **Why those stayed** (both were mended later: [a hot key](bug-late-try-on-a-hot-key.md), [a crowded group](bug-late-put-after-erase.md))**:** They break no promise. A request with no answer may take effect at any later time, whole and once, and no client can know that its close has arrived.
  - *A hot key.* Let another write of the key begin and end between each look and the transaction after it, as in `TestAWriterOfAHotKeyDoesNotStarve`. The catalog gets the same messages whether or not the client hung up just after the look.
    So a rule that always refuses the late change also starves one whose client waits. With the version required on every try, that test times out. A lock would let one stalled gateway stop the key for all.
    To acknowledge the loser as if it had been overwritten at once is [wrong after a conditional write](catalog-transactions.md), and would rest on a winner whose verdict may not be stored. The second bounds the harm instead.
  - *A crowded group.* The delete would have to write, and [such deletes must not](bug-deletes-fill-group.md). New writes are refused there, so only one that was admitted earlier can be late.
- **Tests:** `TestNoChangeIsMadeOnceItsClientHasClosed` in internal/gateway/s3, `TestNoCopyOfAChangeIsSentOnceItIsNotWanted` and `TestAChangeThatIsHeldUpAfterTheLastLookUndoesNoLaterOne` in internal/meta/catalog, and `TestAGatewayThatWakesUndoesNoLaterWrite` in test/hangup_test.go.
- **Cost:** Two system calls for each change. A client that closes for sending straight after a change now always gets 499, where a quick change used to succeed.
- **Tried to break it:** A second tester closed 12 kinds of request at a real gateway that was paused for 23 s, pipelined ones among them, twice. None took effect. TLS was tried only by the unit test.
