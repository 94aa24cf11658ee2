# Steady deletes could outrun pruning

**Fixed.** Deletes and overwrites that freed over about 700 blobs a second, for days, made the catalog grow.

- **Found by:** computing what [an earlier fix](bug-pruning-rests-with-work-left.md) left. That gave 2,300 a second. A benchmark with commits of 170 ms then measured 699.
- **Cause:** for each page of 2,000 blobs, `raiseFloor` raised the floor, made two writes in a row for each 42 blobs, eight at once, and deleted the marks. Every site did that to the same page.
- **Fix:** see [catalog-ceilings](catalog-ceilings.md).
- **Test:** `TestPruningKeepsUpWithDeletesAlthoughEachWriteWaits` in internal/catalog. It timed sleeps while the bug was open, and now counts the writes that wait for one another.
- **Cost:** up to 32 of pruning's writes, of 84 rows each, can be ahead of a client's change.
