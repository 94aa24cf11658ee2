# One member's hung disk stopped its site

**Fixed.** When the disk of one etcd member hung, every request in that member's site failed for as long as it hung, and the status said healthy.

- **How it showed:** Every GET and PUT in one site got 503, or the site repaired nothing, with 5 of 5 members up. Two other members that restarted then waited for ever for the hung one's leader.
- **Cause:** Raft stops with the disk, so the member named its last leader for ever. Clients, peers and the status all took that for health.
- **Fix:** A member watches that its own work ends: the ledger's writes, which come every few seconds, and the applying of what Raft has committed. After 5 s of standstill it holds back its answers to probes and to peers, so it counts as absent everywhere, also for `reform`. It fails its `/healthz`, and the status has the error `member-hung` with its name. It is late and does not fail, so a stall of every disk is still waited out.
- **Test:** `TestClientsLeaveAMemberWhoseDiskHangs`, `TestAMemberWhoseDiskHangsKeepsNoOtherFromStarting`, `TestTheStatusNamesAMemberWhoseDiskHangs`, `TestClientsLeaveAMemberWhoseLogAloneHangs` and `TestAMemberWhoseDiskHangsDoesNotHoldUpAReformation` in internal/meta/progress_test.go.
- **Cost:** The site's requests still wait or fail for the 6 to 12 s until the hang is noticed. While every disk of a group stalls, reads that need no quorum wait too. The status has a new field, `hung`.
- **Not covered:** A member of your own etcd is still judged by whether it names a leader.
- **Tried to break it:** A second engineer, who wrote none of it, looked for false alarms (long applies, defragmenting, fetching, a paused process), and ran the tests on an overloaded machine. No sound member was called hung.
