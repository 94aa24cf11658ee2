# A healer could fail long copies, packing and recoding

**Fixed.** It could bury their stripes just before the commit, and all those of a gateway for 30 s after it had hung. Nothing was lost.

- **Found by:** reading [the fix for burials](bug-healer-stops-writes.md).
- **Cause:** a gateway stands up for a write until its context ends. A copy that can outlast its request ended that too soon, and packing and recoding had none of their own. A ledger left a silent gateway alone for a fixed time.
- **Fix:** every write's context now lasts until its commit. A ledger leaves one question with a silent gateway, and asks it as usual once that is answered.
- **Cost:** a copy that waits for its client's next try cannot be buried, for up to 3 minutes. Writes stay unprotected while their gateway hangs, or one gateway would stop all repair.
- **Test:** `TestACopysContextLastsUntilItIsCommitted` in internal/gateway/s3. Packing, recoding and the hung gateway have theirs in test/sim/security/healer_jobs_test.go.
