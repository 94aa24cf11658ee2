# A healer's certificate could rewrite multipart objects

**Fixed.** With the embedded etcd, one healer's certificate could point a multipart object's parts at other bytes, or delete them, in a write-once bucket too.

- **How it showed:** A GET gave other bytes with 200, and after the parts' keys were deleted, 404.
- **Cause:** Healers pruned the catalog, so the keys of parts and uploads were open to them. Pruning also deleted an upload's parts on the word of an entry in the log, which a healer can write.
- **Fix:** One gateway in each site prunes, and the members close those keys to healers. An upload's parts are deleted only if none of them is in use.
- **Test:** `TestAHealerChangesNoMultipartObject` in test/stolen_healer_test.go; `TestGatewaysPruneTheCatalog` in test/prune_test.go; `TestWhatAHealerCanForgeOutweighsNoOwner` in internal/meta/catalog.
- **Cost:** A few reads for each aborted or replaced upload, a day later. No format changes. A healer of 0.1.0 beside upgraded members logs that it cannot prune, which the upgraded gateways do for it; upgrade in the documented order.
- **Tried to break it:** A second engineer, who wrote none of it, went through the keys that are still open to a healer, and checked the changed test.

Changed test: it completes one upload in the catalog directly, and now gives that its true hash, which reads have begun to check.
