# A full log group stops reads

**Fixed.** When the etcd group that orders the ledgers' log reached its quota, GETs failed with 503 too. The embedded etcd compacts itself, so this takes an etcd of your own.

- **Cause:** a ledger whose entries are not logged said only that it has no leader, and its clients then sent it no lookup. But a read asks the other ledgers, and not etcd.
- **Fix:** while that group is full, a ledger that hears a majority tells its clients that it can still confirm reads. That only chooses where a read goes: each is confirmed as always.
- **Later:** [the same while the group has no leader](bug-leaderless-log-group-stops-reads.md).
- **Test:** `TestReadsGoOnWhileTheLogsGroupIsFull`.
