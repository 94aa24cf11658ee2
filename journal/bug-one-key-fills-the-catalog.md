# One S3 key can fill the catalog for everybody

**Open.** A quota counts only the objects' bytes, so it does not limit empty ones. The ration that limits a key's changes is renewed when a gateway restarts.

- **How it showed:** A bucket with a quota of 1,000 bytes took all of 100 empty objects, whose names had 100,000 bytes. A key that had used up its ration got as many changes again after a restart. No test goes on until the catalog is full.
- **Found by:** reading the code, and then this test. It was not run on real processes.
- **Cause:** Usage leaves the records out, and `Rations` are kept only in a gateway's memory.
- **Test:** `TestAQuotaBoundsWhatEmptyObjectsTakeOfTheCatalog` and `TestAGatewaysRestartRenewsNoRation` in test/sim/overload.
- **What a fix needs:** A quota must count each record, and a ration must outlast its gateway. No fix was tried.
