# A restore undid a delete that a crowded group had answered

**Fixed.** In a catalog group that is over 90% full, a delete of an absent key has a verdict and [no receipt](bug-repeat-in-crowded-group.md). A restore brought the object back in three cases:

1. The key was absent because a rollback that nobody had noticed had lost its PUT, whose revision was the higher.
2. The delete repeated one whose gateway had died, both were lost unnoticed, and the group was merged with `--group`.
3. It repeated such a one, and the PUT's gateway had a clock that was ahead.

- **Found by:** a tester of restores (the first) and the author (the others), by reading. Each was then shown by a test.
- **Cause:** such a verdict counted only if it was from the time that was known to be lost, and later than the key's others both by revision and by the clock.
- **Fix:** it also beats a lost change that is over 15 s older, whatever the revisions, as any verdict does that cannot be linked to the other. In a group that still runs it always counts, since a record that came later shows that by its own revision.
  And the gateway dates it after the group's latest second, which no deleted version is beyond.
- **What remains:** within 15 s of the lost PUT, the PUT wins. The verdicts are then the same as those of a delete that came just before a slow PUT. That is among the [limits](../docs/recovery.md#limits) for a key that was changed in two histories.
- **Test:** `TestADeleteInACrowdedGroupOutlastsAPutThatWasLostUnnoticed` and `TestAMergeRepeatsADeleteThatHasNoReceipt` in test/rollback_test.go, `TestARepeatedDeleteInACrowdedGroupIsDatedAfterWhatWasDeleted` in internal/meta/catalog, and rows of `TestWhatTheVerdictsRestore`.
- **Tried to break it:** a second tester read it for wrong clocks, and saw the tests fail without the fix. No run on real processes reached a restore.
- **Cost:** such a verdict may be dated up to a second ahead. A lost write of 0.1.0 that began within that second goes by its date, and is set aside.
