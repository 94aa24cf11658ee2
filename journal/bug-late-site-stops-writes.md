# A site that answers late holds up each of the others' writes

**Open.** A site that is cut off costs the others 2 to 5 s, once. One whose processes all answer 1.2 s late costs each write 5 to 7 s. No data is harmed.

- **How it showed:** on real processes, first as a stop of 12 to 14 s with 503s. That part is [fixed](bug-late-ledger-ends-epochs.md).
- **Found by:** a test under faults, with `regrow lab slow`.
- **Cause:** a PUT's data waits 2.4 s for the late site's nodes, and then its segment of the log does. A segment that is under way adds as much again.
- **Test:** `TestWritesPauseOnlyBrieflyWhenAWholeSiteAnswersLate` in `test/sim/outage`. It allows 5 s, and writes pause for 5.2 s.
- **What a fix needs:** writes that go round a late site as they do round an absent one. That was not tried.
