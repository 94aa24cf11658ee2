# The log could outgrow its list, while writes were still acknowledged

**Fixed.** If no ledger could tidy, a busy cluster had a million files in about ten hours. No list could show them, so the log could never again be tidied or restored.

- **How it showed:** by computing. In a test with 300,000 files in memory, ledgers acknowledged every write.
- **Found by:** reading; it was a known issue.
- **Cause:** ledgers only warned.
- **Fix:** each ledger counts the files of its last list, and its own tries since. At 300,000 in all, or 100,000 of its own that it has not managed to list, it stores only one segment in 30 s, and so refuses nearly all changes. After 20,000 more it stores only those that a checkpoint waits for. Five ledgers then leave at most 800,000.
- **Why a trickle:** a checkpoint waits for a segment, and so do the deletes that make room on full disks. A plain stop would keep the log from being tidied.
- **Why no shared count:** each ledger can list for itself, so nothing new crosses between them. Files that only one site lists are not counted, or a node could stop all writes.
- **Test:** `TestChangesAreRefusedBeforeTheLogOutgrowsItsList`.
- **Cost:** changes get 503 after about three busy hours without tidying, or after one in which no list succeeds.

## A log that is too long already

- **The list has pages,** which are ranges of ids. A node with over 25,000 files names a place to cut. The gateway takes the second earliest of the sites' places, so no one site chooses it. After a page of under 100 files the ledger asks for all the rest.
- **Checkpoints are due** while the log is crowded with segments that the ledger's own log is too short to merge. The stop above had also kept those from being completed.
- **Tests:** `TestALogOfOverAMillionFilesIsListed`, `TestNodesThatCutWronglyNeitherHideFilesNorProlongAList` and `TestALogThatIsFarTooLongToBeMergedIsPruned`.
- **Cost:** each page of a long list asks the nodes twice. A short list is as before.

## Left

Pages have not been tried on real processes. Three simulations of a restore passed in a build that cuts after 8 files. A ledger holds the whole list in memory, and pages end at 20 million files. A ledger that restarts while no list succeeds counts from zero.
