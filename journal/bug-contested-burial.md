# A stripe that nobody had committed was reported as lost

**Fixed.** After a power cut, `status` could report `lost-stripes` for a quarter of an hour although nothing was lost.

- **How it showed:** A write that had been tried on nine volumes was buried by four sites' healers at once.
- **Cause:** `Settle` gave up after four lost races, and left the stripe out of its answer, which means alive. Repair then could not rebuild it.
- **Fix:** It tries 16 times, and then gives an error, so its caller asks again.
- **Test:** `TestSettleNeverPassesOffAnUncommittedStripeAsAlive` in internal/meta/catalog/settle_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
