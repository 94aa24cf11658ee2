# Old disks were believed over the true holders

**Fixed.** Nodes whose slots had been rebuilt elsewhere came back for a restore, which then dropped 17 of 20 acknowledged objects.

- **How it showed:** more had been deleted than written since those nodes went off, so their old slots listed more stripes than the true ones.
- **Cause:** one node was listed for each position, the one with most stripes, even against a sound map.
- **Fix:** a sound map says who holds each slot. Without one, it is the node that has the slot's latest stripe. Every other copy of the slot is listed too, and its fragments complete
  a stripe that the holders cannot decode, unless [witnesses](bug-restore-no-guard-for-merges.md) have freed it (`internal/ops/recovery/holders.go`).
- **Test:** `TestARestoreIsNotMisledByFormerHolders` in test/evidence_test.go. It also loses the map.
- **Cost:** one more listing for each such copy, and two if the map is lost.
- **Changed test:** its set-up expected a first restore to ask for the dead nodes. A sound map shows that they hold nothing, so that step is gone.
- **Tried to break it:** a second engineer, who wrote none of it, found that a slot's true holder was ignored if the node with its latest stripe already had another position. That is mended.
