# Deletes were refused while two sites' disks had no byte left

**Fixed.** If other files took the last byte of nearly all disks in two or more sites, deletes got 503, and were not made, until some room was cleared.

- **Found by:** A tester of the core, with [the same fault in one site](bug-full-site-fails-deletes.md).
- **Cause:** A delete needs its [verdict](verdicts.md) on three sites. A node kept room for verdicts from its own writes, but not from other programs.
- **Fix:** Each node owns a file, `reserve`, and cuts from it what a verdict needs in the very act of storing that. If its index could not be written for lack of room, it gives up some for that too. It fills the file again once clients' writes have room.
- **Test:** `TestDeletesGoOnWhileTwoSitesDisksHaveNoByteLeft` in test/placement_test.go, and `TestVerdictsUseTheReserveThoughAnotherProgramTakesEveryByteThatIsFreed` in internal/node/store.
- **Tried to break it:** The author, on real processes, with a small file system for each node of two sites, and reserves of 2 MiB. Beside a program that took all free room once a second, 150 of 150 deletes succeeded in a minute, and used half of the reserves.
  Beside one that did so every 2 ms, 55 did. That program often won the room before the write, and a store that has failed for lack of room gives up 64 KiB twice a second until it writes again.
  A second tester read it, and saw both tests fail without the reserve. On real processes, nodes that had the file went back to 0.1.0 and served. That tester crowded no real disk.
- **Cost:** 1/8192 of each node's capacity, and at most 16 MiB. A verdict takes up to 20 kB of it on three nodes of each site, if the other program takes what is left over.
- **What no fix can do:** Each verdict takes room, and a delete frees none for `reclaim_after`. So any reserve runs out against a program that takes all that is freed. The delete is then refused before it is made, as before, since one without a verdict could be undone by a restore.
  Nor does the reserve help if root has also used up the blocks that ext4 keeps for it, since what the node gives up then goes to those.

Changed test: `TestDeletesGoOnWhileOneSitesDisksHaveNoByteLeft` and `TestADeleteThatNoThreeSitesCanRecordIsNotMade` now empty the reserves of the crowded nodes. That leaves those nodes just as they were in these tests before.
