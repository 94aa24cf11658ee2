# Repair waited for a log that waited for repair

**Fixed.** Eleven of the log's holders were lost, and no site took writes. Repair made the copies, but the map never learned of them. With the twelfth, small objects got 503.

- **Found by:** a tester (a model), on real processes.
- **Cause:** a swap from one witness waited for the ledgers to store a segment, which needed a volume that takes writes.
- **Fix:** if the ledgers serve, [the swap goes on and marks the volume](evidence-of-the-end.md#the-swap).
- **Tests:** `TestASwapFromOneHolderGoesOnAndEmptyLedgersStillDoubtIt` in test/sim/replay. `TestCopiesThatASwapLeftBehindComeBackWithTheirHolders` has its sites of seven nodes back.
- **Cost:** such a swap first waits some seconds for the segment.
