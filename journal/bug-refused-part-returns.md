# A refused part replaced the acknowledged one in a restore

**Fixed.**

- **How it showed:** part 1 of an upload was acknowledged, and a second part 1 got 499. After the catalog was erased and restored, the upload had the refused part, and completing it with the acknowledged one gave `InvalidPart`.
- **Found by:** a tester on real processes, who attacked [the same fix for PUTs](bug-refused-put-returns.md).
- **Cause:** no verdict was stored on a refused part, and a restore takes the latest part of each number that it finds whole.
- **Fix:** such a part gets the verdict that a replaced part has, before its client hears of the refusal. A restore already passes those over. The verdict of a refused PUT would not do, since it releases a whole stripe, which other parts may share.
- **Test:** `TestARefusedPartHasAVerdict` in internal/meta/catalog.
- **Tried to break it:** a tester on real processes. In two runs, with a backup and without, none of 40 refused parts came back, and no acknowledged one was passed over, also of 40 that were sent beside them. But [one whose owner died](bug-refused-part-of-dead-owner.md) still did.
- **Cost:** the refusal of a part that has reached the disks waits for a verdict, and becomes `ServiceUnavailable` if none can be stored.
