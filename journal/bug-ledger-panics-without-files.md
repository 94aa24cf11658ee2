# A ledger panicked or hung when its disk refused a write

**Fixed.** A ledger that could open no file died with a panic that named no cause. One that started on a nearly full disk hung, busily and silently. One whose disk filled while Pebble held its writer back neither went on nor ended.

- **Found by:** the outside check's `churn` with seed 96083, and a reading of what regrow assumes of Pebble.
- **Cause:** Pebble panics if it cannot write its log or manifest, and repeats a failed flush for ever. Its `Open` and its stalled writers wait for that flush.
- **Fix:** the ledgers now use the file system that keeps write errors from a node's index, which has become `base/detach`. At the first error the files stay as a crash would leave them, and every commit, flush and checkpoint gives that error. Writers wait for compactions outside Pebble, where a fault can end the wait. If the cause is a lack of room or of files, the ledger logs it and starts again in the same process, until it can.
- **Not chosen:** repeating the call that failed. A failed sync cannot be repeated safely, and a compaction that waits keeps the room that the log needs.
- **Cost:** the ledger replays its log from the store's last flush.
- **Tests:** `TestAFaultAtAnyMomentGivesItsCauseAndLosesNothing` and `TestAWriterThatIsHeldBackLearnsOfAFullDisk` in `ledger/lsm`, and `TestALedgerThatCanOpenNoFileWaitsUntilItCan` in `test/lab/faults`.
- **How it was attacked:** it was [read and tried with the other fixes of outages](attacks-on-0-2-1.md#on-the-fixes).
