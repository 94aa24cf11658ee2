# A backup was loaded beside ledgers behind a firewall

**Fixed.** The nodes had lost the log, and a firewall refused the ledgers' ports. The load succeeded. The ledgers then acknowledged changes from their own catalog, and their next start undid them.

- **Found by:** a tester (a model), on real processes.
- **Cause:** a refused connection passed for a stopped ledger, and only a ledger that starts looks for a later log.
- **Fix:** the load puts its claimed epoch in the ledgers' etcd group, beside their entries. A ledger sees that before any later entry, on its watch or when it opens one, and starts again from the archive.
- **Not chosen:** to demand that most ledgers say that they cannot start. That is less code, but refuses a load beside ledgers that really are stopped, which works today.
- **Tests:** `TestLedgersThatRunBehindAFirewallAcknowledgeNothingThatALoadUndoes` in test/sim/replay.
- **Cost:** one read of etcd for each new watch. A load beside stopped ledgers needs that group to be up.
- **Limit:** the fence is lost if that group is erased before the ledgers have reached it.
