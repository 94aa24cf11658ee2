# A replaced part kept its room while another part of its stripe was in use

**Fixed.** Parts that arrive together share a stripe. If some were then replaced, or left out of the completion, their room came back only when the object was deleted.

- **How it showed:** Six parts were sent together, and five were replaced. Thirty times `reclaim_after` later, 57.7 MB were stored for an object of 31.5 MB.
- **Found by:** a script on real processes. It had been suspected from reading.
- **Cause:** A stripe lives while any of its runs does, and packing left multipart objects out.
- **Fix:** A completion that leaves over a quarter of a stripe unused, and over 1 MiB, puts the object in packing's queue, in the same transaction. A packer copies the parts of such stripes as recoding does.
  A copy has a stripe to itself on all four sites. So it is never copied again, and a restore needs no change.
- **Tests:** `TestPartsThatAreLeftOutGiveTheirRoomBack` in test/sim/s3, and `TestPartsAreMovedOnlyIfThatGivesRoomBack` in internal/gateway/recode.
- **Cost:** Those parts are written again. An object of up to 256 extents is first read whole, for its MD5.
- **Not covered:** clusters with packing off, which move nothing. What 0.2.0 completed is [queued after the upgrade](bug-packing-misses-found-objects.md).
