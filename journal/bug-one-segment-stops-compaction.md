# One file that could not be opened stopped a node's compaction

**Fixed.** If the segment with the most waste could not be read, as after a wrong `chown`, the node compacted no other.

- **Found by:** reading the code, and then a unit test.
- **Cause:** A compaction that failed was always tried again at the same place. Only bad sectors were passed over.
- **Fix:** A segment that cannot be read waits until all others have had their turn.
- **Cost:** Its compaction then starts from the beginning.
- **Test:** `TestASegmentThatMayNotBeReadHoldsUpNoOtherCompaction` in internal/node/store.
