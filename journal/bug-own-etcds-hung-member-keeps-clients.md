# A hung member of the user's own etcd keeps its clients

**Open.** A site goes on sending its calls to a member that applies nothing, although the other members are sound.

- **Found by:** the fixes for [a hung disk](bug-hung-member-disk.md) and [an unheard member](bug-site-stalls-with-its-member.md), which cover only the built-in etcd.
- **Cause:** `router.ask` goes by a member's answer to `Status`. A built-in member says there that it lags. A plain etcd does not, so it counts as sound for as long as it answers and names a leader.
  The known issues used to say 14 s. That was measured on a built-in member, and nothing in the client bounds it.
- **Why it stays:** clients would have to probe with a call that goes through the leader, which would put every process's probes on the links. No fix was tried.
- **Test:** `TestClientsLeaveAMemberOfTheUsersEtcdThatAppliesNothing` in internal/meta is marked. No write succeeds in its whole minute of virtual time. The member is a stand-in: no real etcd was hung.
