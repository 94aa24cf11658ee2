# A write-once object that lost its record was erased unasked

**Fixed.** It stayed for the quarantine and then for a reprieve, with a warning. If nobody acted in those two weeks, it was erased.

- **Cause:** A reprieve did not know why its stripe was taken for dead. A release in the log and the mere absence of a record ended alike.
- **Fix:** Each erasure carries its evidence: a record, an operator's word, or silence. A reprieve that has only silence ends by time only if gateways of two sites find the stripe harmless, as after a write that was sent again. Any other waits for `regrow reclaim resume`, and the status warns `unreferenced-write-once`. The stripe still has a grace period with a warning, so a forged word gains nothing.
- **Not chosen:** To hold every stripe that is not harmless would have an operator answer for each aborted upload. To hold only those found `Unexplained` would erase a lost object whose key was written again, which counts as `Conflicting`.
  To hold them in the quarantine would need a second examiner, and would miss the reprieves that a former holder's slot begins.
- **What remains:** A new leader has no list of reprieves, so it may ask about an aborted upload, or ask again.
- **Tests:** `TestWriteOnceDataThatLacksARecordWaitsForAnOperator` in test/sim/security, and `TestSilenceErasesOnlyHarmlessStripesUntilAnOperatorAgrees` in internal/healer/reclaim.
- **Cost:** one byte for each reprieve in the healer's own file, which 0.2.1 reads past.
