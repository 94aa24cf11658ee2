# Repair skipped a stripe on the word of a delete that could still be undone

**Fixed.** Repair does not wait for the log on the nodes. So it could see a delete that was applied but not stored, bury the object's stripe, and skip it. If every ledger was then lost, the object came back with a fragment missing from a volume that counted as whole.

- **Found by:** reading, and then a unit test. It was not shown on real processes.
- **Cause:** `giveUp` in `healer/reclaim/repair.go` buried whatever had no owner. That concerned only stripes that a verified holder lacked, or that could not be rebuilt. Others are rebuilt until they have a tombstone.
- **Fix:** a stripe that was committed is buried by a call that waits for the archive. If that fails, the stripe counts as alive and the repair goes on. Stripes that were never committed are buried without waiting, as before.
- **Cost:** one more local read for each batch of such stripes. While the log cannot be stored, a batch with such a delete is held up for 5 s.
- **Test:** `TestARepairSkipsADeletedStripeOnlyOnceTheDeleteIsInTheArchive` in `internal/healer/reclaim`.
