# Backdated tokens had a restore repeat an old delete

**Fixed.** A thief with a healer's certificate turned verdicts off, and a client wrote a key that had been deleted earlier. Once the delete was over six hours old, the thief fenced the group and dated all its tokens long ago. The restore that the status asked for then repeated the delete, and put the object in `regrow-set-aside`.

- **Found by:** The author of [the fix for dates that are ahead](bug-forged-date-undoes-deletes.md), by reading. Then shown in virtual time.
- **Cause:** A restore takes a change for lost if the group has no receipt of it, unless that may have been pruned. It judged that by the earlier of the group's floor and the tokens' dates, and any healer can write the tokens.
- **Fix:** If pruning has set the latest floor, the restore goes by that alone. The tokens count only if an earlier restore has set it, since that prunes nothing.
- **Test:** `TestBackdatedTokensHaveNoRestoreRepeatAnOldDelete` in test/stolen_healer_test.go.
- **Tried to break it:** The engineer who merged it only read it, for a change in an honest cluster, and saw none. Nobody attacked it on real processes.
- **Cost:** None.
- **What remains:** Nothing that is known. The attack needed verdicts to be off, and no process can turn them off any more.
