# The log of deletes could fill a full archive

**Fixed.** Deletes that free nothing still lengthen the log. Once it had all the room that full disks keep, every delete got 503, even one that would free much.

- **How it showed:** on real processes with nodes of 16 MiB, after 3,200 deletes of packed objects with keys of 960 bytes. Listings got 503 too, as did reads of three keys of the failed batch: a read waits until a change that it meets is stored (`AwaitSafe`).
- **Found by:** an attack on the [fix of the merges](bug-full-archive-cannot-merge-its-log.md).
- **Cause:** only checkpoints let the log be pruned, and a full archive refused them. It kept merged segments as whole copies. And the room that it kept did not grow with the catalog.
- **Fix:**
  - A full archive stores checkpoints and merged segments, and codes them. A coded volume is opened for them if none is left.
  - Checkpoints may fill a disk to 99.5%, and segments only to 99%. One that does not fit is deleted at once.
  - A node keeps as much room from clients as the ledgers' files have on it, if that is more than its usual 3%.
  - A node that has refused a segment is offered none until that would fit. Without that the first fix failed: tries of a long segment left copies in all the room that tidying gave back.
- **Tests:** `TestDeletesGoOnWhenTheirLogOutgrowsAFullArchivesRoom` in `test/sim/replay`, `TestACheckpointThatDoesNotFitGivesItsRoomBack` and `TestClientsLeaveAsMuchRoomAsTheLedgersFilesHave`. On real processes all 5,500 deletes of the first case succeeded.
- **Cost:** where the ledgers' files have over 3% of a disk, it is full sooner. That lab refused large objects at 51%.
- **Left:** tiny disks can use their room up within a minute, and then refuse deletes until the next round of tidying, which has since been [fixed](bug-deletes-wait-for-tidying.md). An archive that an earlier release filled has only its fixed room.
- **Rejected:** pruning behind a single checkpoint would let one lost piece lose the catalog.
