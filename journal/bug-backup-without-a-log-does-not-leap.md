# A backup that followed no log was loaded like a first migration

**Fixed.** An upload could be completed from an erased part, and ledgers that returned on their old disks never caught up.

- **Found by** tests of recovery on real processes.
- **Cause:** if the nodes listed no log at all, `migrate FILE` stored its catalog at entry 1, and skipped [what an accepted loss drops](bug-accepted-loss-loses-packed-objects.md).
- **Fix:** both ways now take `Cluster.Leap`, which drops those rows, and passes the lost entries and revisions.
- **Test:** `TestABackupThatFollowsNoLogDropsErasedPartsAndPassesTheOldHistory` in test/sim/replay.
- **Cost:** the migration lists the stripes of all open uploads.
- **On real processes,** in one run, two ledgers and then all five returned on their old disks after the load. The cluster became healthy, kept a later object, and showed none of the lost history.
- **Left:** a second such loss reached the same position, which has since been [fixed](bug-second-backup-is-undone.md). Buckets' versions do not leap on this path.
