# Reads of wide shapes failed inside the tolerances

**Fixed.** With a site and two nodes back on empty disks, GETs of the widest shapes got 503 although the data could be decoded.

- **How it showed:** "helpers kept failing", for `hybrid` of 15 and 16, `mbr` of 16, and the 24 copies beside `local` 20+4.
- **Cause:** a read had 16 rounds. A node on an empty disk answers, so its loss is learned only by asking it, and often only one in a round.
- **Fix:** a read has one round for each position, and 16 more.
- **Test:** `TestAReadOutlastsAsManyEmptyDisksAsItsShapeTolerates` in internal/rpc/gather/rounds_test.go, and `TestAWideShapeIsReadWhileASiteAndTwoNodesAreEmpty` in test/wide_test.go.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, read the change against its cause, and found nothing.
