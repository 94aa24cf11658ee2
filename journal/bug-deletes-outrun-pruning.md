# Steady deletes can outrun pruning

**Open.** Deletes and overwrites that free over about 2,300 blobs a second, for days, make the catalog grow. It shrinks again once they slow down.

- **Found by:** computing what [an earlier fix](bug-pruning-rests-with-work-left.md) left. It was not run on real processes, where records become old only after six hours.
- **Cause:** `raiseFloor` takes one page of 2,000 blobs after another. For each it raises the floor, deletes the references in 48 writes, eight at once, and then deletes the marks. That is eight writes in a row, of about 0.1 s each. The cap of 100 pages for a call costs only 5 s in 85.
- **Test:** `TestPruningKeepsUpWithDeletesAlthoughEachWriteWaits` in meta/catalog. With its reads, it reached 1,200 a second on a busy machine, in one run.
- **What a fix needs:** pages that overlap, although each moves the one floor and looks again if that has moved. Sending all 48 writes at once would leave three in a row, or under 6,700 blobs a second (computed), and the catalog takes 15,000 changes. It would also compete with clients. No fix was built.
