# An archive that 0.2.0 filled with tiny objects may refuse deletes for good

**Open.** It takes a full archive whose catalog is large beside its disks, and deletes that free next to nothing. Adding nodes gives room.

- **Found by:** reading [the fix for a full archive's log](bug-log-fills-a-full-archive.md), and then a simulation.
- **How it shows:** with 1,600 empty objects under keys of 960 bytes, on nodes that were 97% full, deletes got 503 after about 100. They still did two minutes later, since no merged segment fitted.
- **Cause:** this release keeps as much room from clients as the ledgers' files have. 0.2.0 kept only 3% of each disk, and an upgrade cannot take back what clients have filled. Merging and pruning must store something before they free anything.
- **Test:** `TestAnArchiveThatAnEarlierReleaseFilledGoesOnDeleting` in `test/sim/replay`, which is marked as expected to fail. It does not run 0.2.0, but shrinks the nodes until they are as full as that release left them.
- **Not tried:** pruning behind a single checkpoint would give room, but would let one lost piece lose the catalog.
