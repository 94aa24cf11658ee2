# A site that was cut off believes a group that has gone back

**Open.** If a site was cut off for all the time that a rollback lost, its gateways answer `NoSuchKey` for the lost writes, from when it is joined until another site fences the group.
That takes a second or two, or for as long as the other sites' gateways and healers are down. The restore brings the objects back.

- **Found by:** [random history 7416](random-histories.md#after-those-fixes).
- **Cause:** `Watcher.Current` in internal/meta/fence believes a group on either of two grounds, and both hold.
  1. The site's own nodes agree with the group, since they were given none of the lost tokens. The logs had suggested this one alone.
  2. Two sites have vouched for a token during the gateway's unbroken watch. The cut does not break the watch, since `watch.look` reads the site's own member, which answers without a leader. So a token from before the cut still counts.

| tried, with three seeds each | false `NoSuchKey` |
|---|---|
| the test as it is | 3, at 2 s after the join |
| the other sites' gateways and healers keep running | 3, at 1.1 to 1.2 s |
| the site is not cut off | 0 |
| the own nodes' agreement does not count | 3 |
| every look asks a quorum | 3 |
| both of those changes | 0 |

- **Fix to try:** count a look at a member with no leader as a break in the watch. After a break, also ask the nodes of other sites, which needs no write.
  The two changes in the table are no fix as they stand. Every look would cross the links, and a gateway could start serving only after a new token, which a full group refuses. Any fix makes gateways wait more, so measure it under partitions.
- **Until then:** stop the gateways of a site that is cut off before you start etcd on old copies.
- **Test:** `TestASiteThatWasCutOffDeniesNoWriteThatARollbackLost` in test/sim/metadata, marked as expected to fail.
