# The status does not name a lost object whose stripe others use

**Open.** If the record of a small object is lost, the status names it only once no other object is left in its stripe. Its bytes are kept until then, and for the grace period after. `restore --lost-objects` finds it at any time.

- **Found by** a review of packing. A simulation shows it.
- **Cause:** the audit asks whether a stripe has any owner, and not whether each run has an owner or a vacancy.
- **Test:** `TestTheStatusNamesALostObjectWhosePackIsInUse` in test/sim/pack.
- **What a fix needs:** `Catalog.Unaccounted` answers that question, at a read for each object. But a write whose gateway died looks the same, and a healer may not record its vacancy. So the warning would never end. No fix was built.
