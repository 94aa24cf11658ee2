# Each call of the status stored a segment of the log

**Fixed.** The status tried a write, which the ledgers stored on the nodes like any other. That took room, and could slow a heal on slow disks.

- **How it showed:** An idle site gained one stripe of the log for each of 20 calls. The slower heal was [measured earlier](ledgers-only.md), and has no test.
- **Found by:** two simulations, of a heal and of freed space.
- **Cause:** `Conn.tryWrite` sends a command that changes nothing, and ledgers archive every command.
- **Fix:** for a minute after one such write, a gateway tries a read. For that the ledger asks a gateway whether a volume would take a segment. If anything is amiss, the write is tried after all.
- **Test:** `TestAskingForTheStatusStoresNothing` in test/sim/status.
- **Cost:** a gateway that is polled still causes one segment a minute. In an idle cluster, nodes that seem well and refuse only segments go unnoticed for that long.
- **An attempt that failed:** a plain read. It missed ledgers that reach no gateway, as `TestTheStatusSaysAtOnceThatTheLogCannotBeStored` showed.
