# A burst of writes was told "full" while there was room

**Fixed.** A burst that filled the archive got 507 while several percent of its room was only held by failed attempts. Nothing was lost, and that room came back by itself.

- **How it showed:** in `TestFullDisks` the burst stored 492 to 536 MB of about 570.
- **Cause:** a stripe that one full node refuses is already on all the others. It was released, but only a healer may free it, and did so after `reclaim_after`.
- **Fix:** the gateway tells the healers of such an attempt, and they free it at once, after asking the catalog as for any release. For four seconds after one, the gateway's writes wait for that room before they say "full".
  When it comes they go for it at random moments, so that they do not fail together again. Gateways have no more right to free than before.
- **Test:** `TestABurstIsToldFullOnlyWhenTheArchiveIs` in test/full_burst_test.go.
- **Cost:** a new call from gateways to healers, `discard`. A healer of 0.1.0 refuses it, and frees the attempt after `reclaim_after`. Just as the archive fills, a 507 can take some seconds more.
  In a write-once bucket a failed attempt still keeps its room for the [extra grace period](../docs/reclaim.md#write-once-buckets), since no gateway is believed there.
