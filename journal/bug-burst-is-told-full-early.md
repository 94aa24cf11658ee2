# A burst of writes was told "full" while there was room

**Fixed.** A burst that filled the archive got 507 while several percent of its room was only held by failed attempts. Nothing was lost, and that room came back by itself.

- **How it showed:** in `TestFullDisks` the burst stored 492 to 536 MB of about 570.
- **Cause:** a stripe that one full node refuses is already on all the others. It was released, but only a healer may free it, and did so after `reclaim_after`.
- **Fix:** the gateway tells the healers of such an attempt, and they free it at once, after asking the catalog as for any release. A write says "full" only when the archive has been so for four seconds, by when that room is back.
  When it comes they go for it at random moments, so that they do not fail together again. Gateways have no more right to free than before.
- **Test:** `TestABurstIsToldFullOnlyWhenTheArchiveIs` in test/full_burst_test.go.
- **Cost:** a new call from gateways to healers, `discard`. A healer of 0.1.0 refuses it, and frees the attempt after `reclaim_after`. Just as the archive fills, a 507 takes four seconds, and up to 30 while others take the room that comes back.
  In a write-once bucket a failed attempt still keeps its room for the [extra grace period](../docs/reclaim.md#write-once-buckets), since no gateway is believed there.
- **Tried to break it:** A second engineer, who wrote none of it, read its first form and found nothing. The full suite then showed the fault below.
- **Failed attempts:** a gateway at first waited only after its own failed attempts. It then said "full" for room that another's held, and the test failed about one run in twenty.
