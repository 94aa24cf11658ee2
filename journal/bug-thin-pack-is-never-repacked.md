# A pack that kept losing objects was never packed again

**Fixed.** With one delete in each `pack_after`, a pack took 18 times its live data, where 2.14 is promised.

- **How it showed:** 340 of 400 objects were deleted, and then one every 2 s, with a `pack_after` of 5 s.
- **Found by:** testing the reclaiming of space on real processes.
- **Cause:** Each delete dated the pack's entry in the queue anew, and packing waits for that date.
- **Fix:** An object that moves out keeps the entry's date. One that moves in still renews it, so a pack is not judged while it fills.
- **Tests:** `TestAPackThatKeepsLosingObjectsComesDue` in internal/meta/catalog.
- **Cost:** A pack may be packed again in the middle of a long run of deletes.
