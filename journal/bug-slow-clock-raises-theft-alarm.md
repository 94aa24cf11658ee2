# One site's slow clock raised the alarm for a theft

**Fixed.** With one site's clocks 30 minutes slow, a delete just after a retention had ended made the status say that records were forged.

- **Found by:** a tester (a model), on real processes with wrong clocks.
- **Cause:** the delete went by the sites' median time, and the check of what is about to be erased by its machine's own. The graver of two sites' findings counts.
- **Fix:** both ask `Catalog.Binds`.
- **Test:** `TestALockLapsesByTheClustersTimeAndNotByThisMachines`.
- **Cost:** none.
