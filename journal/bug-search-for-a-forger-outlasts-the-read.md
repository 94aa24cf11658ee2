# A search for a forger outlasts the read

**Fixed.** With a site cut off and two more nodes lost, a GET of what 0.1.1 stored hung for two minutes and failed. That is within the tolerances. No byte was wrong or lost.

- **Found by:** CI, in `TestWhatEachReleaseStoredIsRead`. We had put that test's failures down to `restore`'s time limits, which explained nothing here.
- **What was random:** the recording of 0.1.1 has no first S3 key, so each run draws one. One in 59 has the band of the recorded stripes, and their true MACs then look forged. With such a key it failed on real processes at the first try.
- **Cause:** the gateway repeats such a read without each helper in turn, and only then falls back to the MD5. With no fragment to spare, each attempt can be planned only with the silent site, and gave it a second chance of 5 s. About thirty attempts passed the read's limit. Real junk past the tolerance hung in the same way.
- **Fix:** a run reports the helpers that it gave up on, and the rest of the search does not wait for those while they are known to be down. The reads on real processes then took 12 s, on a starved machine.
- **Tests:** `TestAnotherKeyOfTheBandReadsQuicklyAtTheTolerance` and `TestJunkPastTheToleranceIsRefusedQuickly`. Without the fix, both take 2 min 2 s of virtual time.
- **Left:** with such a key, each read of that data still makes the vain search and logs an error. `regrow init` draws no such key in a folder that knows the earlier one.
