# A hung member of the user's own etcd kept its clients

**Fixed.** A site went on sending its calls to a member that applied nothing, although the other members were sound.

- **Found by:** the fixes for [a hung disk](bug-hung-member-disk.md) and [an unheard member](bug-site-stalls-with-its-member.md), which cover only the built-in etcd.
- **Cause:** `router.ask` went by a member's answer to `Status`. A built-in member says there that it lags. A plain etcd does not, so it counted as sound for as long as it answered and named a leader.
- **Fix:** the client times its own writes and linearizable reads at such a member. If none has been answered for a second, it prefers another for the next ten. No probe goes through the leader.
- **Test:** `TestClientsLeaveAMemberOfTheUsersEtcdThatAppliesNothing` in internal/etcd/etcdclient. The member is a stand-in: no real etcd was hung.
- **Cost:** the write that shows the fault waits out its own deadline, since it cannot be sent again. While the whole group stalls, clients go round its members.
