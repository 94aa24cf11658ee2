# S3 secrets from before an upgrade stay in an idle etcd member's log

**Open.** Releases before 0.3.0 wrote S3 secrets in plain text, and each change passes through the etcd group that orders the catalog's log.

- **How it shows:** After an upgrade from 0.2.1, the secrets were in a Raft log file of all five members. Their databases had lost them by then. They were still there after 10,000 PUTs.
- **Found by:** an attack on 0.3.0 by a tester (a model).
- **Cause:** A member keeps five log files of 8 MiB, and removes the oldest only once a snapshot covers it. So only later changes push the secrets out.
- **What was weighed, and not built:** etcd has no call that drops its log. A member could rejoin on an empty folder, but a leader whose log is still short then sends it the same entries.
  Writing a member's log anew at its start would risk every upgraded cluster's quorum, and filling it with junk would send that across the links. The [ledgers' part](bug-old-secret-stays-in-ledgers.md) is fixed.
- **Why no fix is whole:** A removed file's blocks stay on the disk. So against a stolen disk only a new S3 key helps, and only an operator can hand that to clients.
- **Test:** `TestASecretThatWasReplacedLeavesAnIdleMembersFiles` in internal/meta.
