# A killed search could leave a large object without its references

**Fixed.** A large object is recorded in several calls. If pruning struck between two, and the search was killed after the last, the object lacked rows, and its stripes were quarantined.

- **Found by** the review of [an earlier fix](bug-search-takes-a-live-reference.md), which left it.
- **Cause:** pruning did not heed a search's hold.
- **Fix:** it forgets no reference and no part while there is one, and none that was written after it looked for one. The second writing stays, for a gateway of 0.2.0 that prunes during an upgrade.
- **Test:** `TestPruningTakesNothingFromAnObjectThatASearchIsRecording` in meta/catalog.
- **Cost:** the catalog's old marks and log wait until the search ends.
