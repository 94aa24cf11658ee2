# Three dead nodes kept the archive closed

**Fixed.** With three nodes down and one deleted object half freed, a restore went on only with `--accept-loss`.

- **How it showed:** "some objects that have a record cannot be decoded without the nodes that do not answer".
- **Cause:** any record whose stripe silent nodes might complete stopped the restore, and every silent node counted, even one that held nothing.
- **Fix:** with a sound map only a volume's own holders count. If [witnesses](bug-restore-no-guard-for-merges.md) have freed part of a stripe that silent holders could still complete, the record stays and the group opens.
  Nothing is given up: the object is named as damaged, and heals if those nodes return.
- **Test:** `TestThreeSilentNodesAndAHalfFreedObjectStopNoRestore` in test/evidence_test.go.
- **Cost:** such an object, which was probably deleted, gives 503 until the nodes return or it is deleted again.
- **Changed test:** its set-up waited for one site to free the object with no other site's healers, which took luck. It now frees that site's fragments itself.
- **Tried to break it:** a second engineer, who wrote none of it, attacked the rule of witnesses that this shares, and [two holes](bug-restore-no-guard-for-merges.md) were mended. Random runs of losses then lost nothing. The new set-up was found as strict.
