# A part whose client hung up kept its space for a week

**Fixed.** If a client hung up while another gateway stored its part, the space came back only after the grace period, and counted as unreferenced data.

- **How it showed:** Two minutes after the upload was aborted, the part's stripe was still there.
- **Cause:** The part's gateway stopped waiting for the upload's owner, and so never learnt which stripe to release.
- **Fix:** It waits for the owner's answer, as it does for its own packs, and then releases the stripe. An owner whose caller has gone releases it too. That is
  only a hint, so other parts in the pack are safe.
- **Test:** `TestAPartWhoseClientHungUpIsFreedWhicheverGatewayStoredIt` in test/pack_limits_test.go.
- **Cost:** Such a request keeps its memory until the pack is stored.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
