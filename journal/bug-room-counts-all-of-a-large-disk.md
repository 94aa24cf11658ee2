# The status gave a site with one large disk room that it lacked

**Fixed.** A node takes one slot of a volume at most, so clients got 507 while the status still showed room.

- **Found by** a tester of the operator's tools, as the rest of [another bug](bug-drain-on-unequal-disks.md).
- **Cause:** the room was the sum of the capacities.
- **Fix:** it is now `placement.CodedLimit`, by which drains were already judged. Healers still admit writes up to the sum.
- **Test:** `TestOneLargeDiskAddsNothingToASitesRoom` in test/sim/topology.
- **Cost:** small objects may still fit when such a site shows no room.
