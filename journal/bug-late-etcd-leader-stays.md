# A late etcd leader failed every site's writes, or stopped all repair

**Fixed.** Nothing was lost.

- **How it showed:** With the log's leader in a site 700 ms late, 34 to 73% of the other sites' PUTs failed. With its port at 12 kB/s all did, and with syncs of 700 ms most. With the map's leader in a site 1.5 s late, no healer could win its lease, so no site repaired.
- **Found by:** two testers (models), on real processes.
- **Cause:** A leader handed over only if it woke late from its own sleep. Raft keeps one whose heartbeats are evenly late.
- **Why no test saw it:** `regrow lab slow` delayed only what a process read from connections that it had accepted, and Raft's messages flow the other way. The simulator has no Raft.
- **Fix:** [Followers depose a late leader](deposing-a-late-leader.md), which also has the cost. A member whose commits are half a second late shows as `server-late`.
- **The lab:** `lab slow` now adds half its delay each way, to what a process dials too. Nothing can wrap the connections that etcd dials, so a member's peer port delays what it sends by the whole. Two slow members are therefore twice as late to each other. `lab hang` and `lab slow-disk` hold the syncs of any other role, through a seccomp filter.
- **Tests:** `TestALateLeaderIsDeposedUnlessAllAreAsLate` and `TestAStarvedLeaderHandsOver` on real members, and those of internal/meta/tenure.
