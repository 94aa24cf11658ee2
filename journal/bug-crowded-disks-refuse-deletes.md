# Deletes were refused while two sites' disks had no byte left

**Fixed.** If other files took the last byte of nearly all disks in two or more sites, deletes got 503, and were not made, until some room was cleared.

- **Found by:** A tester of the core, with [the same fault in one site](bug-full-site-fails-deletes.md).
- **Cause:** A delete needs its [verdict](verdicts.md) on three sites. A node kept room for verdicts from its own writes, but not from other programs.
- **Fix:** Each node owns a file, `reserve`, and cuts from it what a verdict needs in the very act of storing that. If its index could not be written for lack of room, it gives up some for that too. It fills the file again once clients' writes have room.
- **Test:** `TestDeletesGoOnWhileTwoSitesDisksHaveNoByteLeft` in test/placement_test.go, and `TestVerdictsUseTheReserveThoughAnotherProgramTakesEveryByteThatIsFreed` in internal/node/store.
- **Cost:** 1/8192 of each node's capacity, and at most 16 MiB. A full-size node's lasts for about 1,000 verdicts if the other program takes what each leaves over, and for tens of thousands if it does not. Each verdict uses three nodes of a site.
- **What no fix can do:** Each verdict takes room, and a delete frees none for `reclaim_after`. So any reserve runs out against a program that takes all that is freed. The delete is then refused before it is made, as before, since one without a verdict could be undone by a restore.
  Nor does the reserve help if root has also used up the blocks that ext4 keeps for it, since what the node gives up then goes to those.

Changed test: `TestDeletesGoOnWhileOneSitesDisksHaveNoByteLeft` and `TestADeleteThatNoThreeSitesCanRecordIsNotMade` now empty the reserves of the crowded nodes. That leaves those nodes just as they were in these tests before.
