# Backdated tokens have a restore repeat an old delete

**Open.** A thief with a healer's certificate turns verdicts off, and a client writes a key that was deleted earlier. Once the delete is over six hours old, the thief fences the group and dates all its tokens long ago. The restore that the status asks for then repeats the delete, and the object gives 404. Its bytes are in `regrow-set-aside`.
The status warns `no-verdicts` while that write is made.

- **Found by:** The author of [the fix for dates that are ahead](bug-forged-date-undoes-deletes.md), by reading. Then shown in virtual time.
- **Cause:** A restore takes a change for lost if the group has no receipt of it, unless that may have been pruned. It judges that by the earlier of the group's floor and the tokens' dates, and any healer can write the tokens.
- **Why it is open:** The floor alone will not do, since a restore raises it without pruning: deletes that were really lost would then be undone. No fix has been tried.
- **Fix to try:** Keep a record that is later than a lost delete by both its date and its revision, as is done for a key that was only seen absent (`sawBefore`). Revisions are used twice after a rollback, so that needs `TestRandomHistories`.
- **Test:** `TestBackdatedTokensHaveNoRestoreRepeatAnOldDelete` in test/bug_backdated_tokens_test.go, which is expected to fail.
