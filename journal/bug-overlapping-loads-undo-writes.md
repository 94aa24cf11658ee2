# Two loads of a backup that overlap can undo later changes

**Fixed,** from `regrow upgrade finish` on. Two runs of `regrow migrate FILE --accept-loss` are under way at once. The one with the later position stalls between its last look for a log and the store of its checkpoint's list. The other finishes, and the ledgers serve. When the first goes on, it undoes what they have acknowledged.

- **Found by:** working out the limits of [the fix for a stalled load](bug-late-migrate-undoes-writes.md). It was not run on a cluster. By reading, two runs of `restore --accept-loss` have the same gap, and so have ledgers that are started on their own disks during such a stall.
- **Cause:** the nodes store a file on no condition, so the look and the store are two steps.
- **Fix:** each run claims a [generation](generations.md) before its looks, and ends if another has claimed as high. Ledgers that start later open a generation above every claim, so the late checkpoint is superseded.
- **Tests:** `TestALoadThatStallsAfterItsLastLookDoesNotPassOneThatHasFinished` and `TestOfTwoLoadsThatHaveSeenTheSameOnlyOneGoesOn` in internal/ledger/archive.
