# A restore of the map stopped for a stripe that nobody wanted

**Fixed.** After the loss of the map, a restore asked for `--accept-loss` if the first stripe of a volume was half freed or half written, although nothing was lost.

- **How it showed:** in 2 of about 15 random histories, with every node on the disk that the backup knew. With no backup it was suspected from reading.
- **Cause:** nodes that lack a volume's oldest stripe look like nodes on new disks, unless a map knows them as that volume's holders.
- **Fix:** a site whose nodes are all on the disks that the old map or the backup knows has had no others since, so it hides nothing of a later volume. And a verdict now names the blobs that its change has released.
- **Test:** `TestAHalfFreedStripeWhoseDeleteHasAVerdictStopsNoRestore` in test/evidence_test.go, and `TestAFirstWriteThatWasCutShortIsInNoDoubtIfNoDiskHasChanged` in internal/ops/recovery.
- **Cost:** 17 bytes in a verdict for each blob that it replaces, up to 64. With neither a map nor a backup, a partial first stripe that no verdict names still [stops a restore](../docs/recovery.md#limits), as it must.
- **Tried to break it:** a second engineer, who wrote none of it, read it against nodes that were added or removed, shared stripes and forked histories, and found nothing.
