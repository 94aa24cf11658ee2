# Suspicions, settled

Each item names a suspicion by its id, and the run that tried it or the code that rules it out.

- **`bucket public`, `repair pause`, `limit` and `drain --cancel` land late; `Configure` on a full catalog; K15's full catalog:** shown by tests that hold a transaction back, and fixed. See [settings](bug-late-suspend.md), [keys](bug-private-lands-twice.md), [objects](bug-late-put-after-erase.md) and [commands](bug-late-command-undoes-a-later-one.md).
- **`undelete --delete-new`, K9:** it had the same gap as the copies, and is [fixed with them](bug-undelete-erases-null-version.md).
- **H8:** the plain delete by id did mark the cell. Three other paths did not, which `TestEveryDeleteOfAVersionThatIsNotFoundLeavesAMark` shows. [Fixed](bug-late-put-after-erase.md).
- **K24:** the false 304 is [fixed](bug-erased-version-gives-false-304.md).
- **A slow PUT commits after `key revoke`; a copy that fails late is logged as a success:** both shown by tests, and fixed: [the first](bug-write-outlasts-its-key.md), [the second](bug-late-failure-logged-as-success.md).
- **H3** (repair acts on an unarchived delete): a unit test showed it, and it is [fixed](bug-repair-trusts-unarchived-delete.md).
- **K43** (a healer hides a rollback by putting tokens back): the model shows it, and [a healer now writes no token](bug-healer-stops-writes.md). The entry's other two parts were not tried.
