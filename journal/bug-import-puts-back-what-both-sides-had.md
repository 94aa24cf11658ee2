# An import put back a tag or hold that both stores had

**Fixed.** A tag or hold was set on both stores, and a client then took it off here. The next run put it back, exited with 0, and named no key.

- **Found by:** a tester (a model), with MinIO as the source.
- **Cause:** `Object.AsImported` moved only when an import changed something. So it still said "none", and a client's change back to that looked like a version that nobody had touched.
- **Fix:** a client's change sets a bit in that record, so a change back is still a change. A run that finds both sides equal writes what it saw into the record, and nothing else. A client's change in between then differs from it.
- **Not enough:** the second step alone. It misses a hold that is set and lifted between two runs. That is now a failure which names the key.
- **Tests:** `TestAnImportPutsBackNoHoldThatWasSetOnBothSidesAndLiftedHere` and `TestAnImportUndoesNoChangeThatLeftAVersionAsItWasImported` in test/sim/s3.
- **Cost:** one write to the catalog for each version on which the sides have come to agree. No format changes.
