# Each call of the status stores a segment of the log

**Open.** The status tries a write, which the ledgers store on the nodes like any other. That takes room until the next checkpoints, and can slow a heal on slow disks.

- **How it showed:** An idle site gained one stripe of the log for each of 20 calls. The slower heal was [measured earlier](ledgers-only.md), and has no test.
- **Found by:** two simulations, of a heal and of freed space.
- **Cause:** `Conn.tryWrite` sends a command that changes nothing, and ledgers archive every command.
- **Test:** `TestAskingForTheStatusStoresNothing` in test/sim/status.
- **What a fix needs:** Ledgers must show in another way that they can archive, as promptly as the trial does. No fix was tried.
