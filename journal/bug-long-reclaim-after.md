# With `reclaim_after` over a day, deletes were forgotten

**Fixed.** With `reclaim_after` of more than a day, the record of a delete was pruned before any healer read it, so deleted objects looked like lost ones.

- **How it showed:** By reading, and then in a test: an entry 70 hours old was pruned where healers wait 72.
- **Cause:** The log of deletes was kept for a fixed day.
- **Fix:** It is kept for a day beyond `reclaim_after`.
- **Test:** `TestTheLogOfDeletesOutlastsALongReclaimAfter` in test/prune_test.go.
- **Cost:** The log takes room in the catalog for that much longer.
- **Tried to break it:** A second engineer, who wrote none of it, read it and found nothing. They ran no attack.
