# The ledgers' merged log counted as repair

**Fixed.** A site that had been out seemed to send about 200 bytes of repair to each other site. No data was at risk.

- **Found by:** `TestRecodingIsSharedOutAndNotStarvedByALongHeal`, in about one run of four.
- **Cause:** the outage had no part in it. A log of each message showed that site storing a merged segment of 74 kB, 61.4 s after the start, on all of four seeds. The test reads the status after 59 to 63 s.
  A merge keeps to repair's budget, and the links counted all that does so as repair. Under the test's low budget, only its beginning had left.
- **Fix:** the ledgers' merged segments and checkpoints count with the log's other segments, as `foreground` (`countedAs` in `relay/spread.go`). They still keep to the budget, and the bill still has them under metadata.
- **Attempt that failed:** to judge the test by the bill. That counts a site's answers to the others' recoding too, about 1.8 kB.
- **Test:** `TestAMergeOfTheLogDoesNotCountAsRepair` in test/sim/repair. The first test allows no byte again.
- **Cost:** a link's `repair_bytes` no longer has all that takes from its budget.
