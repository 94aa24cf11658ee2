# The audit did not notice a missing copy of a verdict

**Fixed.** If a node lacked a verdict without knowing it, nothing gave it one. Each later repair in that site then skipped the verdict as an attempt that had failed, so its copies could only become fewer.

- **Found by:** a reader of the code. The author showed it, by having a node of each site free one.
- **How much it mattered:** little. Rot, an old disk and a dead node are all noticed in other ways, and their repairs do rebuild verdicts. A restore ignores one only if most of its holders lack it.
- **Cause:** the audit asks the catalog whether a stripe that some node lacks is in use. The catalog knows no verdicts, so it passed over them.
- **Fix:** the audit has the holder repaired if half of the site's holders and most of the volume's have the verdict, and it is not due to be freed. So one site cannot spread a forged one.
- **Test:** `TestTheAuditFindsAMissingCopyOfAVerdict` in test/verdict_freeing_test.go.
- **Tried to break it:** A second tester read the change, and ran nothing on real processes. Its test fails without the fix.
- **Cost:** one question to each site for such a verdict. An attempt that failed on only a few nodes is completed, which is harmless, since what it says is true.
