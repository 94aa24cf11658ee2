# Overloaded ledgers refuse too late

**Open.** A ledger that gets more calls than it can serve admits them all the same. They wait for seconds, and most then fail.

- **How it showed:** slow ledgers were offered 12,000 commits a second. A quarter succeeded, and the median call took 6 s. At 100,000 lookups a second, 78% failed.
- **Found by:** the [benchmark of the catalog](ledger-role.md).
- **Cause:** the bound of 8,192 waiting changes suits only a ledger that applies 20,000 a second. Lookups have no bound.
- **Test:** `TestASlowLedgerAdmitsNoMoreThanItCanAnswerInTime` in `internal/ledger`. It covers changes only.
- **What a fix needs:** a bound that follows the ledger's own rate, and does not take a pause of etcd for slowness. Gateways must also stop repeating what was refused. No fix was tried.
