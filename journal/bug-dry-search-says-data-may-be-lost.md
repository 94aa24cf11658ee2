# A dry search says that data may be lost, in a sound cluster

**Fixed.** `restore --lost-objects --dry-run` said "Data may be lost" beside clients that delete, if any bucket was write-once. Nothing was lost.

- **Found by:** a test of the operator's tools on real processes, in two of three dry runs under load. A script without packing did not repeat it in 70 runs.
- **Cause:** with a write-once bucket the search reads released stripes too. A dry run holds no erasing back, so one could go between its listing and its reading.
- **Fix:** a dry run lists such a stripe again if it cannot read it. There is no doubt if it was released, and is gone whatever the silent nodes may have.
- **Test:** `TestADrySearchDoubtsNothingThatIsErasedUnderIt` in test/sim/restore, which failed first.
- **Cost:** one more listing for each such stripe. A search that changes anything works as before.
- **Attacked:** not on real processes. A stripe that several parts share, or that a failed write left with no release, is still a doubt if it goes meanwhile: nothing says that it was no object's.
