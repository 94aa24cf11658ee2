# Bytes that were never sent were counted

**Fixed.** When a write failed in one site, the links' counters charged clients for the other sites' shares, although those had not been sent.

- **How it showed:** `TestBenchHeal` takes the clients' counted bytes off the meter. It usually reads 0.01 above the plan. Once it read 0.034 below, where 0.05 fails. That is one site's share of one write.
- **Cause:** A gateway counted a share before its call. A site with a dead node fails the attempt at once, which ends the calls that are still connecting.
- **Fix:** The share is counted as it is written to the connection, as repair's bytes are. Repair still makes room for all of it at the start.
- **Test:** `TestBytesThatAFailedAttemptNeverSentAreNotCounted` in test/meter_test.go. It counted 1.28 bytes for each that crossed, and now 0.996.
- **Cost:** A share goes to TLS in steps of 32 KiB, each with its own deadline. Its writes are no longer gathered, so even a small one takes more system calls. That was not timed. What a connection has taken and then drops is still counted, and so is an answer to a read that was given up.
- **Tried to break it:** A second engineer, who wrote none of it, read the change and ran its test five times (0.995 to 0.996). They found only the cost in system calls.
