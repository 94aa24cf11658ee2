# Empty ledgers opened without the end of the log

**Fixed.** An acknowledged object was 404 and a deleted one was back, where the manual said that the ledgers stay closed. It took the disks of all five ledgers and of one volume's twelve holders.

- **How it showed:** those processes came up on empty folders, with the map intact. No command was run, and the status listed no problem.
- **Found by:** a review of the log's mechanisms, and then on real processes.
- **Cause:** a list of the log counts no node that is on another disk than the map has for it. But all twelve answered, so the healers found nothing to copy, and wrote the new disks into the map within seconds. The last segment of another volume then passed for the log's end.
- **Fix:** a healer takes such disks in only after the ledgers have acknowledged a write (`Swap.Blind`, `Catalog.ExtendLog`). Whatever was lost is then a gap, which shows. Until then the list names the erased volumes. A ledger that has kept its disk starts, and stores the end again. An empty one waits until most of the others serve.
- **Tests:** `TestEmptyLedgersStayClosedIfTheEndOfTheLogWasErased`, `TestLedgersThatKeptTheirDisksPutAnErasedEndOfTheLogBack` and `TestEmptyLedgersServeNoOlderCatalog`.
- **Cost:** one segment for each such repair, which waits while the ledgers are down. A site that has lost all its copies of a volume also pays it, since its first list does not say which disks the other sites are on. No format changes, but a healer or a ledger of 0.2.0 still has the bug.
- **Not covered:** the last segment rots on all twelve disks, the scrub drops it, and all ledgers are lost before they next tidy. That has since been [fixed](bug-rotten-log-end-opens-older-catalog.md).
- **How it was attacked:** it was [read and tried with the other fixes of recovery](attacks-on-0-2-1.md#on-the-fixes).

| other design | why not |
|---|---|
| Record the log's end in the map | It is exact only if each acknowledgement waits for the map too. |
| Compare the disks' dates with the volume's | Repair replaces every disk in time, so the doubt would be raised within the tolerances. |
| A mark on the volume's record | It needs a new format, and someone to clear it. |
