# A restore could put a lost change after a later one

**Fixed.** If a group went back and took changes before that was noticed, a restore could undo those in favour of earlier ones that had been lost.

- **How it showed:** a key was written just before a rollback and again just after it, and the restore made the first current. After a second loss that happened however much time lay between them.
- **Cause:** the group uses revisions twice. A restore saw that only if the later change had passed the first lost *verdict's* revision, or if two verdicts had the very same one. Tokens take revisions too, so mostly it did not.
- **Fix:** each change with a verdict also writes one key, and its verdict names what was there. So the verdicts form a chain, and a restore sees where it forks. The history that the group still has is the later one, whatever the clocks say.
  Between two lost ones the clocks decide. The commit of a version that a restore has set aside no longer counts as its key's last.
- **Test:** `TestWhatIsChangedJustAfterARollbackStays` in test/rollback_test.go, and `TestTwoHistoriesWithTheSameRevisionsAreToldApart` in internal/ops/recovery.
- **Cost:** one more small write inside the transaction of each commit, delete and abort, and about 12 bytes in a verdict.
- **Tried to break it:** a second engineer, who wrote none of it, had found the case of the second loss. They ran it again with a lost overwrite and a lost delete, and it held.
