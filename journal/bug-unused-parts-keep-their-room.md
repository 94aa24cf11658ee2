# A replaced part keeps its room while another part of its stripe is in use

**Open.** Parts that arrive together share a stripe. If some are then replaced, or left out of the completion, their room comes back only when the object is deleted. No data is lost, and no answer is wrong.

- **How it showed:** Six parts were sent together, and five were replaced. Thirty times `reclaim_after` later, 57.7 MB were stored for an object of 31.5 MB.
- **Found by:** a script on real processes. It had been suspected from reading.
- **Cause:** A stripe lives while any of its runs does, and packing leaves multipart objects out (`confirmOccupants`).
- **Test:** `TestPartsThatAreLeftOutGiveTheirRoomBack` in test/sim/s3.
- **What a fix needs:** The completion must queue each stripe that it mostly leaves unused, and a job must `Relocate` the chosen parts, as recoding does. A restore must then tell such a copy from one of recoding, which assumes that no copy is copied again. No fix was tried.
