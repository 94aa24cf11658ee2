# A burst of writes is told "full" while there is room

**Open.** A burst that fills the archive gets 507 while several percent of its room is only held by failed attempts. Nothing is lost, and that room comes back by itself.

- **How it showed:** in `TestFullDisks` the burst stores 492 to 536 MB of about 570.
- **Cause:** a stripe that one full node refuses is already on all the others. It is released, but only a healer may free it, and does so after `reclaim_after`.
- **Fix:** not made. Healers could free at once a stripe whose release says that it was never committed, and a write could wait for that before it says "full". Gateways must not get the right to free.
- **Test:** `TestABurstIsToldFullOnlyWhenTheArchiveIs` in test/bug_burst_is_told_full_early_test.go, marked as expected to fail.
- **Cost:** none.
