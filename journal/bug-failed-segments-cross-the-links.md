# Repair completed failed attempts at the ledgers' files

**Fixed.** After a site had been away, repair fetched segments of the log that nothing needed. No data was at risk.

- **How it showed:** in virtual time, 1.0 to 3.4 kB crossed the links for three sites that each hung and restarted. A failed piece of a checkpoint once cost 36 kB.
- **Found by:** the tests of blackouts and rolling restarts, whose limits were raised for it.
- **Cause:** an attempt that one site fails stays on the others, and the file is stored again in another volume. No healer can tell that from a part of the log that its site has lost.
- **Fix:** the gateway's answer names the failed attempts, and the ledger deletes them. It first has a majority vouch for its log, so that none goes on from a survey which saw neither attempt.
- **Rejected:** the gateway cannot free them by itself, for want of that majority. If healers skipped them, a site that came back from a snapshot would lack the log's end.
- **Test:** `TestASiteThatRestartsFetchesNoFailedSegment` in `test/sim/outage`.
- **Cost:** one more field in an answer, which 0.2.0 ignores.
- **Left:** attempts whose gateway or ledger dies, or runs 0.2.0, stay until the next merge. So the labs of upgrades and renewed certificates still allow for these bytes.
- **The test failed by chance,** in 1 of 16 runs on a crowded machine, through a fault of the simulator. A paused node that was killed could close a connection before its host died, and the simulated network never delivered that close. A write on that connection then hung for 30 s.
  `TestACloseDuringAPauseArrivesAfterIt` shows it. With that mended, the unchanged test passed 40 of 40 runs.
