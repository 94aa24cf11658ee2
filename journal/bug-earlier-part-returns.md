# A restore could give an upload a part that had been replaced

**Fixed.** If a part was sent again through a gateway whose clock was a little behind, a restore gave the open upload the earlier one, and its completion got `InvalidPart`.

- **How it showed:** in virtual time, with one site's clock 3 s ahead.
- **Cause:** parts had no verdicts, so a restore ordered them by the gateways' clocks.
- **Fix:** a part that replaces another is acknowledged only once a verdict says which one it replaced. A restore gives an open upload no such part. It can still put a completed object together from one, so a forged verdict destroys nothing.
- **Test:** `TestARestoreKeepsThePartThatWasAcknowledgedLast` in test/replay_test.go, and `TestOnlyAPartThatReplacesAnotherHasAVerdict` in internal/meta/catalog.
- **Cost:** one more round trip between sites for a part that is sent again, and a new kind of verdict. Other parts cost what they did.
- **Tried to break it:** a second engineer, who had found it and wrote none of the fix, read it against a stale guess, a lost answer and a sound group, and found nothing.
