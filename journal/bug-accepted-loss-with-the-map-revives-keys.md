# A loss that was accepted with the map held nothing back

**Fixed.** The map, the ledgers and the holders of the log's end lost their disks. After `restore --accept-loss` a revoked key worked, and a write-once object could be deleted.

- **Found by** a test of the new `--accept-loss` on real processes.
- **Cause:** only a volume in the map can be seen to have lost its disks. The new map lacked it, so empty ledgers took the older log for the whole, and opened.
- **Fix:** the map's [record of the loss](bug-interrupted-loss-search-undoes-deletes.md) says whether a volume that takes the log may have been left out. While it does, the list of the log's files has an `Erasure`.
  So empty ledgers stay closed, and the restore gives up the log's end as it does beside a sound map. Ledgers that have kept their disks start, and nothing is held back.
- **Test:** `TestALossThatIsAcceptedWithTheMapHoldsBackKeysAndBuckets` in test/sim/replay.
- **Cost:** such a restore waits a minute for the ledgers. Keys and buckets must then be confirmed, even if the lost disks had none of the log, since nothing can show that. Gateways of 0.2.0 do not heed the record.
