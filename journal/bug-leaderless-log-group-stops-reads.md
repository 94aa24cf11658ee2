# Reads stopped while the log's etcd group had no leader

**Fixed.** With three members of that group down, every GET got 503, although a read asks only the other ledgers.

- **Found by:** the fix for [a full group](bug-full-log-group-stops-reads.md), which left this case out.
- **Cause:** a ledger that could not commit was sent no lookup.
- **Fix:** it offers reads while it hears a majority and its whole log is stable. The ledgers fetch from each other and vouch without etcd, so that is soon the case. Each read is confirmed as always.
- **Limit:** a ledger that restarts meanwhile serves only once the group has a leader, since it needs an entry of its own.
- **Cost:** none known.
- **Test:** `TestReadsGoOnWhileTheLogsGroupHasNoLeader`, in `test/sim/ledger`.
