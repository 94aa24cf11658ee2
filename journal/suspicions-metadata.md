# Suspicions about the metadata and `apply`

These came from reading the code and the documents. This page says what became of each. The arguments for leaving one alone were not tested unless a test is named.

| suspicion | verdict |
|---|---|
| `reclaim_after` over a day is accepted | [A bug, and fixed.](bug-long-reclaim-after.md) |
| An `apply` that was cut short cannot be resumed | [A bug, and fixed.](bug-apply-is-not-resumed.md) |
| `apply` reviews and changes in two steps | [A bug, and fixed.](bug-apply-removes-new-holder.md) |
| Replacing the authorities as the guide says deletes that of your own etcd | The guide was wrong, and now says to keep that file. |
| A half-open stream fails writes for 30 s | [A bug, and fixed.](bug-half-open-stream.md) |
| Members that are ahead of their group erase their files | [A bug, and fixed.](bug-member-ahead-is-erased.md) |
| A member takes another cluster's folder for its own | [It is set aside](bug-full-disk-erases-sound-log.md), and never votes with this group's logs. |

## Left as they are

The last three can give a wrong answer. Each is beyond what a group tolerates, no design can mend it for the reason given, and it is among the exceptions that the README names.

**`/healthz` is 200 while a group refuses new objects.** That is right, and docs/s3.md was wrong. The limit strikes every gateway alike, so a failing check would take all of them out of the load balancer,
and with them the reads and the deletes that make room. The status has an error meanwhile. `TestAFullCatalogRefusesNewObjectsAndGoesOnDeleting` holds both.

**Two members that are ahead of a leaderless group undo its writes.** Three members went back in time, which is beyond what a group tolerates, and took writes before the other two returned. There are then two logs that
each hold acknowledged writes, and Raft keeps one, whichever is elected. No rule for the election can keep both. What can be done is to notice: each history lacks the other's tokens, which the nodes hold, so the group is
[fenced](../docs/metadata.md#how-a-rollback-is-noticed) and a restore brings the objects back. For the same reason the three old members are normally fenced before they take a write. `TestAGroupThatReturnsToItsFirstHistoryKeepsTheWritesOfBoth` has this order of events, with the histories swapped in a simulated group.

**A new gateway believes an old group while the nodes with the lost tokens are down.** Nothing that it can reach differs from a cluster that never went back and has those nodes down. To refuse would mean to stop
serving whenever such nodes are down, which the tolerances forbid. A gateway that acknowledged a lost write does [remember it](bug-unnoticed-rollback.md).
`TestWhatIsChangedJustAfterARollbackStays` has a gateway believe such a group. What it acknowledged then could be undone by the restore, which is [fixed](bug-two-histories.md).

**An old majority goes on after `reform`.** If it can reach neither the new generation nor enough nodes, nothing tells it from a majority whose minority is merely down, and such a majority must serve.
The operator's word that the members are down is the only evidence there is. It retires at its first contact with the new generation: `TestAnOldMajorityNeverServesOnceItHasHeard`. To a restore, what it had acknowledged is a second history, as above.
