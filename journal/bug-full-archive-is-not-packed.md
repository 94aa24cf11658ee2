# A full archive could not get room back by packing

**Fixed.** Whole copies that were written shortly before the archive filled stayed so until something else gave room. No data was lost, and no answer was wrong.

- **Found by** reading the code, and then a simulation.
- **Cause:** a pack is a write, and was refused like any other.
- **Fix:** packs may go one point beyond clients: to 97% of what a site has beside its largest rack, and to 98% of a disk. So that rack can still be rebuilt, and a disk still keeps the log's room. Healers and nodes say whether any of that is left (`PackRoom`), and packing waits if not. In a full archive a pack's fragments are at most 0.5% of the smallest disk.
- **Tests:** `TestPackingGivesAFullArchiveRoom` in `test/sim/replay`, `TestPacksLeaveTheRoomToRebuildARack` and `TestPacksGoBeyondClientsButLeaveTheLogItsRoom`.
- **Cost:** until the copies are freed, packs borrow half of the room that is kept for single deaths beside a lost rack. In a write-once bucket that takes the grace period. In a site of under about 2 GB, where writes under way already pass the limit, packs may pass it by 21 MiB. Two messages have a new field, so nothing is packed on full sites or nodes that run 0.2.0.
- **An attempt that failed:** room in the site alone. By the time that a small site is full, some of its nodes are too.
