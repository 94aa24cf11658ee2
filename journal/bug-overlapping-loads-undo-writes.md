# Two loads of a backup that overlap can undo later changes

**Open.** Two runs of `regrow migrate FILE --accept-loss` are under way at once. The one with the later position stalls between its last look for a log and the store of its checkpoint's list. The other finishes, and the ledgers serve. When the first goes on, it undoes what they have acknowledged.

- **Found by:** working out the limits of [the fix for a stalled load](bug-late-migrate-undoes-writes.md). It was not run on a cluster. By reading, two runs of `restore --accept-loss` have the same gap, and so have ledgers that are started on their own disks during such a stall.
- **Cause:** the nodes store a file on no condition, so the look and the store are two steps.
- **What to do:** end one run before you start another.
- **Test:** `TestALoadThatStallsAfterItsLastLookDoesNotPassOneThatHasFinished` in internal/ledger/archive is marked. It has only the archive, so a fix must also give it a way to fence a run.
- **What a fix needs:** a claim in the map by which each run leaps past all earlier ones and ends them, or a store that the nodes refuse. Both change a format, and neither was tried.
