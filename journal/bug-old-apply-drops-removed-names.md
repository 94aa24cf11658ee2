# The `apply` of 0.1.0 drops the list of removed names

**Open.** If 0.1.0's `regrow apply` is used after 0.1.1's has removed a process, it drops the list of removed names. A copy of `pki` that never had that certificate then accepts the name again, and a stolen certificate would work.

- **Found by:** a tester of [the fix that added the list](bug-removed-name-returns.md), on real processes, with a cluster file that had not changed.
- **Cause:** the list is a comment in the signed text, and 0.1.0 signs the operator's file as it is.
- **Until it is fixed:** once 0.1.1 has removed a process, apply only with 0.1.1, or add names only from the folder that issued the certificates.
- **Fix to try:** keep a record of each name beside the cluster map as well, as the first attempt did, and go by both. Only a loss of the map together with such an apply would then forget one. It was found too late to test that.
- **Test:** `TestARemovedNameStaysRefusedAfterAnApplyByAnEarlierRelease` in test/bug_old_apply_drops_removed_names_test.go, marked as expected to fail.
