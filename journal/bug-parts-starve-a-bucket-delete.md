# Parts and deletes of absent keys starved the delete of an empty bucket

**Fixed.** DeleteBucket got 503 from a sound cluster.

- **How it showed:** Beside 4 or 32 clients that sent parts, or deleted absent keys, it failed after about 10 s in all 8 runs. 0.2.0 took 1.3 to 6.2 s.
- **Found by:** looking for [the abort's starvation](bug-parts-starve-an-abort.md) elsewhere, on real processes.
- **Cause:** A writer that found the bucket closing opened it again at once, in case the delete's gateway was dead.
- **Fix:** It first waits up to 1.5 s for the delete's last step.
- **Test:** `TestWritesThatLeaveABucketEmptyDoNotStarveItsDelete` in internal/meta/catalog.
- **How it was attacked:** The same load on real processes: 0.7 to 0.9 s in 6 runs. `TestDeleteBucketRacesWrites` goes through the interleavings.
- **Cost:** After a delete that was broken off, the bucket's first writes take 1.5 s longer.
