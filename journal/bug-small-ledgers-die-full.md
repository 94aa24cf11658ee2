# Ledgers died of a full disk before any client got 507

**Fixed.** With disks as large as their `capacity` of 128 MiB, three or four ledgers ended under plain writes, and reads and deletes stopped.

- **Found by:** testing the ledgers on file systems of a fixed size.
- **Cause:** the only reserve was a tenth of the room. Pebble takes room in steps of tens of MiB, for write-ahead files, flushes and compactions. And any write that failed ended the process.
- **Fix:** a ledger leaves a quarter of its disk, and at most 512 MiB, out of its room. Pebble's steps shrink to a 128th of what is free at the start. Compactions keep off the last quarter of that working room. A file named `spare` holds a thousandth of the room back, or up to 32 MiB of a small one. It is given up when a write fails, so reads and deletes go on even if other files take the last byte. [No failed write ends the process](bug-ledger-panics-without-files.md).
- **Not chosen:** a higher least `capacity`. It would refuse cluster files that are in use, and do nothing for a large disk that other files fill.
- **Limit:** once the spare room is used up too, a ledger waits until room is freed.
- **Cost:** that room. A ledger that starts with under 16 GiB free flushes more often until its next start. Each ledger serves nothing for a few seconds as it gives the spare room up.
- **Result:** the case took 23,058 objects and then gave 507, where it had died at 6,954.
- **Tests:** `TestNewObjectsAreRefusedWhileTheDiskStillHasRoomToWork` and `TestTheSpareRoomIsGivenUpForAFullDiskAndTakenAgainLater` in `ledger/server`, and the outside check's `cramped`.
- **How it was attacked:** it was [read and tried with the other fixes of outages](attacks-on-0-2-1.md#on-the-fixes).
