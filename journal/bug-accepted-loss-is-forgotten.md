# Empty ledgers stayed closed over a loss that had been accepted

**Fixed.** After `restore --accept-loss` and one more write, three ledgers on empty disks closed the catalog again. The status asked to accept the same loss.

- **How it showed:** on real processes, if no healer had yet taken the erased holders' new disks in. That lasts seconds, unless the healers are paused.
- **Found by:** an attack on recovery.
- **Cause:** the checkpoint records which erasure it makes up for. A survey read that only while the checkpoint was the latest file.
- **Fix:** while the list names an erasure, a survey reads the checkpoints that it has reached.
- **Test:** `TestALossStaysAcceptedWhileTheLogGoesOn` in `internal/ledger/archive`. It also checks that a second erasure is in doubt again.
- **Cost:** a few small reads at a ledger's start, in that state only.
