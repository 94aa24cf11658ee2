# Old ledgers opened past a segment that rotted after a power cut

**Fixed.** Most ledgers were on old disks, and the log's last segment rotted just after a power cut. The nodes took it for a torn write, and the catalog opened without it.

- **Found by:** reading. It had been closed once, and [was reopened to save a sync](absence-is-no-proof.md#the-options).
- **Cause:** the mark that tells rot from a torn write was renamed, but not synced.
- **Fix:** the segment's writer syncs the folder before it answers, outside the store's turn. A full disk spends its reserve on the mark, and still takes the log if that fails.
- **Tests:** `TestASegmentThatRotsRightAfterAPowerCutKeepsItsName`, `TestARepairedSegmentThatRotsKeepsItsName` and `TestASegmentKeepsItsNameIfNothingIsLeftOfItsRecord` in internal/node/store are back.
- **Cost:** two syncs for each segment on each holder, and 16 ms more for a commit on spinning disks. Five tests that count syncs and accesses allow for that. A lone small change takes 5.3 accesses there, where the limit was 4.
