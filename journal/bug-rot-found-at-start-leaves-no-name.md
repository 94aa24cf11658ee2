# Rot in the log's end leaves no trace if the nodes meet it as they start

**Open.** It remains if the nodes lose power within seconds of writing the segment that rots. It is fixed for nodes that are killed, or that lose power later. If every copy of the last segments rots, and all ledgers lose their disks, the catalog opens without those changes.

- **How it showed:** on real processes that were killed, in both of two runs. An acknowledged object was 404 and a deleted one was back, with a healthy status.
- **Found by:** an attack on [the fix for running nodes](bug-rotten-log-end-opens-older-catalog.md).
- **Cause:** a node's replay passed over a record with a sound head and a bad body, and did not keep its name. A write that a power cut has torn looks the same, and must not close the catalog.
- **Fix:** after it has synced its latest segment, a node renames an empty file to that record's key and position. A replay names a bad record only if it has this mark, which a torn one never gets.
- **Tests:** in `internal/node/store`, `TestASegmentThatAReplayFindsRottenKeepsItsName` and `TestAKilledStoreNamesItsLatestSegmentIfThatHasRotted`. `TestATornSegmentIsNotCalledRotten` holds the other side.
- **Cost:** one empty file on each node, which 0.2.0 ignores, and a rename for each segment.
- **What is left:** the rename is not synced, so a power cut can undo it until the file system next commits. `TestASegmentThatRotsRightAfterAPowerCutKeepsItsName` shows that, and is marked as expected to fail. Copies that repair wrote get no mark either.
- **Why:** what follows a record proves nothing. One sync covers several records, which reach the disk in any order, and nothing follows the last. Proof of a sync can be written only after it, so it takes a second sync before every change of the catalog is acknowledged. That would fix it, and has not been tried.
