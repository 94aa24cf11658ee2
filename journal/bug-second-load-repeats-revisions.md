# An event's sequencer went back when a backup was loaded a second time

**Fixed.** A receiver that keeps each key's greatest sequencer then dropped later changes as stale. Nothing stored was harmed.

- **Found by:** the outside check, on real processes.
- **Cause:** a load added a fixed number to the backup's revision, so two loads of one backup used the same revisions.
- **Fix:** the revision also leaps to half of the new generation's number, which follows the cluster map's tokens and only rises.
- **Test:** `TestTwoLeapsFromOneBackupShareNoRevision` in internal/ledger/kv.
- **Cost:** three more bytes in each row that is written after a loss.
