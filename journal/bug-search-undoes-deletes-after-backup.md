# After `migrate FILE`, the search undid deletes from before the backup

**Fixed.** With a backup of 0.1.1 loaded, `restore --lost-objects` gave 17 of 505 deleted objects their keys back.

- **Found by** a test of recovery on real processes, across a migration.
- **Cause:** a backup has no cells, and their absence was [taken as proof](bug-search-undoes-old-deletes.md) that nothing had been deleted.
- **Fix:** the migration records its date in each group, and a write from before that is set aside. A restore that accepts a loss records its date too, since deletes may be among what it gives up.
  A group that 0.2.0 loaded has no date, but its stamp has revision 1, which no change can have. It vouches for nothing until a gateway's pruning has dated it.
- **Tests:** `TestABackupSaysWhenItWasLoaded` and `TestAGroupFromAnUndatedBackupVouchesFromWhenThatIsNoticed` in meta/catalog.
- **Cost:** objects that were written after the backup come back in `regrow-set-aside`, and not under their keys. Nothing can say that they were not deleted.
- **Not chosen:** to save the cells in a backup. They would still lack the deletes that came after it.
