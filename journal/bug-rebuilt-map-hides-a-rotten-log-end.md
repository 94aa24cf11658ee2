# A rebuilt map hid a rotten end of the log

**Fixed.** `regrow restore` said that the ledgers had all of the log, but an acknowledged object was 404 and a deleted one was back. It took rot in every copy of the last segments, and the loss of all ledgers and of the map.

- **How it showed:** on real processes, in three of three runs.
- **Found by:** an attack on [the fix for a rotten end](bug-rotten-log-end-opens-older-catalog.md).
- **Cause:** the name of a rotten segment counted only in a slot that the map gave to its node. A map is rebuilt from what the nodes hold, so it lacks a volume that rot has emptied, or has other nodes in the emptied slots.
- **Fix:** a segment that nodes of two sites have dropped counts, whatever the map says. One site still cannot make one up.
- **Tests:** `TestARestoreOfTheMapDoesNotHideARottenEndOfTheLog` in `test/sim/replay`, and `TestRottenSegmentsCountInSlotsThatARebuiltMapLacks` in `internal/stripeio/census`.
- **Cost:** a site's list has up to 16 more names for each node.
