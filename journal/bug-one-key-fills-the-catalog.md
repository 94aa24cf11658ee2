# One S3 key could fill the catalog for everybody

**Fixed.** A quota counted only the objects' bytes, so it did not limit empty ones. The ration that limits a key's changes was renewed when a gateway restarted.

- **How it showed:** A bucket with a quota of 1,000 bytes took all of 100 empty objects, whose names had 100,000 bytes. A key that had used up its ration got as many changes again after a restart.
- **Found by:** reading the code, and then a test in virtual time.
- **Cause:** Usage left the records out, and `Rations` were kept only in a gateway's memory.
- **Fix:** A bucket may have one record for each KiB of its quota. Objects, versions, markers, uploads and parts all count. The ledgers had those numbers already.
  That alone would not do, since most quotas are larger than the whole catalog. So once the catalog is 80% full, a record counts as many times more as the disks are larger than the catalog.
  A bucket then has the same share of both, and the last tenth before the limit is left for the others. A delete that hides an object always goes on.
  A gateway saves the rations in its folder each time that a hundredth of one has been used, and when it stops.
- **Tests:** `TestAQuotaBoundsWhatEmptyObjectsTakeOfTheCatalog` and `TestAGatewaysRestartRenewsNoRation` in test/sim/overload; `TestAQuotaCountsEveryKindOfRecord` and `TestABucketHasOnlyItsShareOfANearlyFullCatalog` in internal/meta/catalog.
- **Tried:** In one simulated cluster whose catalog was being filled, a bucket with a quota got 403 for its share while another bucket still took objects.
- **Cost:** A bucket whose objects average under 1 KiB gets 403 before their sizes reach its quota. Between 80% and 90% of the catalog, so does one of many small objects.
- **Limits:** A bucket without a quota may fill the catalog, as it may the disks. A record with the longest name and headers takes several KiB, so such a bucket can have several times its share.
  Exact sizes would need another total in the ledgers' store. A gateway that loses its disk begins with full rations.
