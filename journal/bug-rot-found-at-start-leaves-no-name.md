# Rot in the log's end left no trace if the nodes met it as they started

**Fixed.** If every copy of the last segments rotted, and all ledgers lost their disks, the catalog opened without those changes.

- **How it showed:** on real processes that were killed, in both of two runs. An acknowledged object was 404 and a deleted one was back, with a healthy status.
- **Found by:** an attack on [the fix for running nodes](bug-rotten-log-end-opens-older-catalog.md).
- **Cause:** a node's replay passed over a bad record, and did not keep its name. A write that a power cut has torn looks the same, and must not close the catalog.
- **Fix:** after it has synced its latest segment, a node renames an empty file to that record's key and position, and syncs the folder before it answers. Repair and compaction move that mark too, and erasing the record removes it.
  A replay that finds no sound record in the marked place names the segment, even if its head or its whole file is gone. A torn record never gets the mark. A disk that cannot store the mark takes the segment all the same, which [leaves the bug open there](bug-unmarked-segment-rots-unnamed.md).
- **A first fix** did not sync the rename, so it held only until a power cut. Nothing cheaper can do: one sync covers several records, which reach the disk in any order, so proof of a sync can be written only after it.
- **Tests:** in `internal/node/store`, `TestASegmentThatRotsRightAfterAPowerCutKeepsItsName`, `TestARepairedSegmentThatRotsKeepsItsName` and `TestASegmentKeepsItsNameIfNothingIsLeftOfItsRecord`.
  `TestATornSegmentIsNotCalledRotten`, `TestAnErasedSegmentIsNotCalledRotten` and `TestADiskThatHasNoRoomForTheMarkTakesTheLog` hold the other side.
- **Cost:** one empty file on each node, which 0.2.0 ignores, and a second sync for each round of writes that has a segment. On modelled spinning disks every change of the catalog takes 16 ms longer, and small PUTs cost nearly twice the syncs.
  One run of `regrow bench costs`, on a crowded machine, gave 1.81 syncs for a small PUT and 81 for 60 MB. The manual had 1.06 and 65.
  `regrow plan` does not count that sync. By its own model, it is under 0.5% of the disks' time at Tidewater's rates. Counted in, it made heals about 1% longer, and 47% of the peak fitted with a site out, in place of 48%.
- **Changed tests:** four tests of cost now allow for that sync, and for nothing else. They are `TestSmallObjectsCostTheDisksLittle`, `TestAClientThatWritesAloneWaitsForNobody`, `TestAtThePeakWritesShareTheirSyncs` and `TestOneWriterStoresTheWholeClustersLog`.
  `TestAFirstReadOfAnImageTakesNoAccessForItsMACs` began to fail in 3 of 8 runs on one seed. Its reads take 1.4 ms, and now sometimes met the instant in which five idle nodes probe their disks: 101 accesses in place of 96, and five pages more.
  The test was wrong to count those. It keeps its workload and its limit, and the modelled disk now counts probes apart.
