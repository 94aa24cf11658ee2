# Pruning rested for ten minutes with work left

**Fixed.** A call forgot at most 200,000 blobs of a group, and then counted as a finished pass. A new cluster has one group, so each site pruned under 333 a second, however idle the ledgers were, and steady deletes could fill the catalog.

- **Found by** reading the job, while looking into the catalog's growth. It was not run on real processes, where records become old only after six hours.
- **Cause:** `Prune` did not say that it had stopped at its bound.
- **Fix:** it says so, and the job goes on after its short rest.
- **Test:** `TestPruneSaysWhenItHasLeftSomeForTheNextCall` in meta/catalog.
- **Cost:** the ledgers have pruning's load for as long as there is a backlog.
- **Left:** with the rests, one site forgets about 2,300 blobs of a group in a second (computed). The catalog cannot level off in half an hour, since it keeps tombstones for six hours and its log for a day. No run has lasted that long.
