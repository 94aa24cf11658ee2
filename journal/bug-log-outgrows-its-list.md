# The log could outgrow its list, while writes were still acknowledged

**Fixed.** If no ledger could tidy, a busy cluster had a million files in about ten hours. No list could show them, so the log could never again be tidied or restored.

- **How it showed:** by computing. In a test with 300,000 files in memory, ledgers acknowledged every write.
- **Found by:** reading; it was a known issue.
- **Cause:** ledgers only warned.
- **Fix:** each ledger counts the files of its last list, and its own tries since. At 300,000 in all, or 100,000 of its own that it has not managed to list, it stores only one segment in 30 s, and so refuses nearly all changes. After 20,000 more it stores none. Five ledgers then leave at most 800,000.
- **Why a trickle:** a checkpoint waits for a segment, and so do the deletes that make room on full disks. A plain stop would keep the log from being tidied.
- **Why no shared count:** each ledger can list for itself, so nothing new crosses between them. Files that only one site lists are not counted, or a node could stop all writes.
- **Test:** `TestChangesAreRefusedBeforeTheLogOutgrowsItsList`.
- **Cost:** changes get 503 after about three busy hours without tidying, or after one in which no list succeeds.

## Left

The list is still not paged, so a cluster that 0.2.0 has already taken past a million files stays as it is. No list of 800,000 has been tried on real nodes. A ledger that restarts while no list succeeds counts from zero.

Pages in the order of names would be safe beside tidying: segments come before the merged ones that replace them, and those before checkpoints. The hard part is where to cut, since a lying node must not choose that.
