# After `migrate FILE`, deleted small objects came back

**Fixed.** Eighty small objects were written together, 20 were deleted, and a backup was taken and loaded. `restore --lost-objects` gave 19 their keys back.

- **Found by** a run on real processes of a suspicion from reading.
- **Cause:** their bytes stay in the stripes that they shared, and a backup has neither vacancies nor cells.
- **Fix and tests:** [those for any backup](bug-search-undoes-deletes-after-backup.md). The keys stay deleted.
- **Cost:** the first search after `migrate FILE` sets such objects aside, since nothing tells them from lost ones.
