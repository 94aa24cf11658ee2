# An etcd member that had been removed still got every change, and could make its own

**Fixed.** A member that `regrow apply` had replaced, and that took no notice, stayed in its group until its successor was started. Through it, its certificate could read new S3 secrets and delete any object's record.

- **How it showed:** On real processes, 25 s after its removal, it gave the secret of a key that was made since, and deleted an object for all sites.
- **Found by:** a tester of the operator's tools.
- **Cause:** The peer port checked the topology only when a request arrived. Raft's streams stay open, and the other members' etcd dials whoever has a seat. Gateways and healers too went on using the members that they had known at their start.
- **Fix:** Within a tenth of a second of hearing of the removal, and at each start, a member discards all messages to and from the removed one, and dials it no more. That one keeps its seat and counts as down, which is what `apply` has always judged by. If it led, the others elect a leader.
  Gateways and healers take it for down too. A name that a member has merely yet to hear of is not cut off.
- **Weighed and dropped:** To have the leader give up the seat at once. A removed leader would not, and the rules for a member's return count on five seats.
- **Tests:** `TestARemovedMemberNeitherLearnsNorChangesAnything` and `TestClientsLeaveARemovedMember` in internal/meta/removed_test.go.
- **Cost:** Removing a running leader costs an election. A member that has restarted knows the removed names from the topology's list, which [0.1.0's `apply` drops](bug-old-apply-drops-removed-names.md). What a thief did before the removal stays, so [a theft](../docs/security.md#after-a-theft) still calls for new authorities.
- **Tried to break it:** A second tester, on real processes under load, looked for harm to honest clusters and found none. The leader and one more of each group were replaced at once: beside members of 0.1.0, with another member killed before the successors started, and while frozen. So were three lost members after a re-forming. Every successor got its seat, and no answer was wrong. The thief's case was not run again.
