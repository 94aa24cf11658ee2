# A write-once key can be pointed at other bytes with no warning

**Open.** Not even a gateway should be able to have write-once data erased before the grace period has passed with a warning. But its certificate, or a member's or an operator's, can give a key another record. The true stripes are kept for the grace period and `status --json` names the key, but no problem is listed.

- **Found by:** [reading the admitted limits](security-limits.md).
- **Cause:** a write that lost a race for its key leaves the same: a whole stripe whose key is stored elsewhere. The status does not warn of those, or every such race would raise a warning for a week.
- **Fix to try:** a lost race has a verdict that says so, but a gateway can forge that too. The nodes would have to remember which stripes were committed, in a way that nobody can take back. Object Lock will need the same.
- **Until then:** after such a theft, look at the write-once keys in `regrow status --json` within the grace period.
- **Test:** `TestAWriteOnceKeyThatIsPointedAtOtherBytesRaisesAWarning` in test/sim/security, marked as expected to fail.
