# A silent site held reads up for half a minute

**Fixed.** When one of three sites was cut off under load, the others could not list the bucket, or read the keys that were being written, for 27 s or more.

- **Found by:** testing the fix of [a read change that was undone](bug-a-read-change-is-undone.md) on real processes. 0.2.0 does not have it.
- **Cause:** A ledger made its deposit only after the segment had failed, and then asked the silent site's gateways too.
- **Fix:** Deposits have a job of their own. It begins once readers wait and the archive has stood still for 2 s, and asks only its own site's gateways. They refuse while three sites answer.
- **Cost:** None.
- **Test:** `TestReadsGoOnSoonWhenOneOfThreeSitesFallsSilentUnderWrites` in `test/sim/ledger`.
