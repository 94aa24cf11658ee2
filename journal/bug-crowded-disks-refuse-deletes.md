# Deletes are refused while two sites' disks have no byte left

**Open.** If other files take the last byte of nearly all disks in two or more sites, deletes get 503, and are not made, until some room is cleared.

- **Found by:** A tester of the core, with [the same fault in one site](bug-full-site-fails-deletes.md).
- **Cause:** A delete needs its [verdict](verdicts.md) on three sites. A node keeps room for verdicts from its own writes, but cannot keep it from other programs.
- **Why it is open:** A delete without a verdict could be undone by a restore, which is worse. A node could keep a file to give up in need, but whatever filled the disk may take that room too. That was not attempted.
- **Test:** `TestDeletesGoOnWhileTwoSitesDisksHaveNoByteLeft` in test/bug_crowded_disks_refuse_deletes_test.go, which is expected to fail.
