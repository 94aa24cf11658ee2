# With six racks left, the smallest takes most of a heal

**Open.** A site had seven racks of 40 and one of 20, as the example cluster has. After it had healed from one rack's loss, a second rack healed at 8.5 MB/s a disk, with the disks 45% idle. The 20 nodes of the small rack took 81 of the 149 GB, and each other node a twelfth of what they did.

- **Found by:** [the run at full size](defaults-on-machines.md#pushing-at-full-size).
- **Likely cause:** a stripe in pairs needs six racks. With six left, every volume that lacked the small rack must put its lost pair there. That follows from the rule, and was not traced in the code.
- **A lead:** let a rack take a third fragment at first, where the spares make up for it, and move it later.
- **Test:** `TestASecondRacksRepairIsSharedAmongTheNodesThatAreLeft`.
