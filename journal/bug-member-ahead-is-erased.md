# Members that were ahead of their group erased the last copies

**Fixed.** When three members of a group were started on old copies, the other two erased their newer databases and kept no copy.

- **How it showed:** By reading, and then in a test: a write that only those two still had was on no disk once they had rejoined.
- **Cause:** A member that rejoined deleted its files unless they were of another founding.
- **Fix:** If the leader's log is shorter than what the member knows to be committed, or differs there, the member moves its files to `history-HEX` and says so. The group still goes on from the old copies; the files are for an operator to read with etcd's tools.
- **Test:** `TestAMemberThatIsAheadOfItsGroupKeepsItsFiles` in internal/meta/guard_test.go.
- **Cost:** A second database on that disk until an operator deletes it. A new field in the leader's answer, which an earlier release ignores.
- **Not covered:** A leader whose log no longer goes back to that entry cannot tell this from a long absence. Nor is a member asked that has crashed or is damaged.
- **Tried to break it:** A second engineer, who wrote none of it, read it, ran its test under the race detector, and checked the changed test.

Changed test: the vouchers in `TestVoucherCovers` have the new field, as zero.
