# One token with a forged date made a restore undo deletes

**Fixed.** A thief with a healer's certificate could write one token that was dated far ahead. If the group then went back to a time within the next 1,024 tokens, its restore repeated none of the deletes that it had lost.

- **How it showed:** An object was deleted, the group was rolled back and restored, and the object could be read again.
- **Found by:** The [security review](security-review.md), by reading, which thought it nearly harmless. The author then showed it in virtual time.
- **Cause:** A restore asks the group only about changes whose receipts it cannot have pruned, and took that time from the latest date of any token. It also reads the verdicts only from the confirmed token's date on.
- **Fix:** It now asks about every change after the group's floor too, which is how far the group has really pruned, and which no healer can write. And no site vouches for a token that is dated over a minute ahead. It makes a new one instead.
- **Test:** `TestATokenWithAForgedDateUndoesNoDeleteInARestore` in test/stolen_healer_test.go, and `TestATokenOfTheFutureIsNotConfirmed` in internal/meta/fence.
- **Tried to break it:** A second tester read the change for a way to stop an honest cluster, and found none. Rollbacks and restores on real processes worked with it, but no clock was wrong and no token forged. Both tests fail without the fix.
- **Cost:** Two more reads for each group in a restore.
- **What remains:** A thief that dates all 1,024 tokens long ago can have an old delete count as lost, which misleads only about a key that was written since with verdicts off. That was real, and is [mended](bug-backdated-tokens.md).
  A process that does not know the cluster's time yet still vouches for any date.
