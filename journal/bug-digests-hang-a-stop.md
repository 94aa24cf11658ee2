# Peers' digests hung an etcd member's stop

**Fixed.** A member that stopped while two peers compared their databases with it could hang for ever. It stops at a signal, and also before it joins its group again.

- **Found by** CI, in which a member of `TestAHigherQuotaLiftsTheAlarm` did not exit within a minute. The log kept only the main goroutine's stack, which was in etcd's `HardStop`.
- **Cause:** the peer port stays open while etcd closes its database. A digest that began its next read after that panicked with the lock of etcd's read transactions held, and took the panic for a damaged record. Another digest was in the middle of a read, and waited for that lock. bbolt's `Close` waited for that read. Members that began to serve together scrub together, so two digests at once are common.
- **Fix:** digests take the same guard as clients' reads, so the database closes after those under way and refuses later ones. So does the read that checks a healer's rights, which could have crashed a member that was being removed.
- **Test:** `TestAMemberStopsWhilePeersAskForDigests`. Without the fix it failed four times in four, with those stacks. With it, 36 stops passed.
- **Cost:** a stop waits for the digests under way, each of at most two stretches.
- **Attacked** by reading every use of the store and its backend in `internal/meta`. The others read only the index, or run between etcd's start and its stop.

This is probably also the stop that [a silent connection](bug-handshake-holds-up-a-stop.md) was blamed for, since a member that starts asks each peer for two digests at once.
