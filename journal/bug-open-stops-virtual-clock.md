# A store test could hang the whole suite

**Fixed.** A test of the store deadlocked in about one run of ten, and sat until the suite's limit. Real nodes were not affected.

- **How it showed:** `TestTheIndexIsStreamedIntoMemoryAsFarAsItFits` hung in 8 of 30 runs under the race detector. It has since passed 60 of 60.
- **Cause:** Pebble syncs files under its mutex while it opens, and may have begun a compaction that waits for that mutex. A virtual clock does not move while anything waits for a mutex.
- **Fix:** no compaction is granted until the index has opened. Then the one that waited is started.
- **Test:** `TestAnIndexThatIsDueForCompactionOpensInVirtualTime` in internal/node/store/resident_test.go.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, ran the package under the race detector on a heavily loaded machine, and it passed.

Changed test: `TestATurnThatWasOwedGivesWayAfterOneRun` had a data race of its own, on `longest`, and failed 7 of 100 runs under the detector. That variable now has a mutex, and the test passed 300 of 300. Its demands are the same.
