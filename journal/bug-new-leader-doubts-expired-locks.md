# A new leading healer warns of versions that were lawfully deleted

**Fixed.** If a site's other healer takes over within the grace period after deletes in a bucket with Object Lock, the status warns `erasing-write-once` of them, and their space waits for `regrow reclaim resume`. Nothing is lost.

- **Found by:** reading the code.
- **Cause:** Only the former leader knows that the log had released those stripes. Its successor finds them by the audit, and must take them for versions whose records were lost, [with locks that may have been extended](object-lock.md#on-the-nodes).
- **Test:** `TestALawfulDeleteRaisesNoWarningUnderANewLeader` in test/sim/security.
- **Fix:** A site's healers [copy each other's reprieves](reprieves-at-scale.md#a-new-leader), with the evidence and the findings.
