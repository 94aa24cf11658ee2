# A repeated delete in a crowded group could be undone by a restore

**Fixed.** In a catalog group that is over 90% full, a delete of an absent key and a repeated completion were acknowledged with no verdict. If the first request's gateway had died before its own, a restore brought the deleted object back.

- **Found by:** the author of [verdicts](verdicts.md), who listed it as left to do.
- **Cause:** a verdict came only with a transaction, whose receipt takes room that such a group must keep.
- **Fix:** the gateway reads the key from a quorum, and stores a verdict on what it saw. A completion's is the same as its first would have been. A delete's has no receipt, so a restore
  obeys it only if it is from the lost time, and later than the key's other verdicts both by revision and by the clock.
- **What remained:** a merge into a group that did not seem to be behind ignored such a delete, and so did any restore if the clocks put it before the write that it deleted. Both were [mended later](bug-crowded-delete-loses-to-lost-put.md).
- **Tried to break it:** a tester of restores found that the first fix took away a later record that had no verdict, as one from a gateway of 0.1.0. Such a delete now leaves a record that is later by revision or by the clock: rows of `TestWhatTheVerdictsRestore`. That case failed twice on real processes before, and passed in one run after.
  Another found, in such rows only, that this mend ignored the second of two such deletes, and gave the fix and five more rows. With that fix, the key stayed deleted on real processes, once, after a rollback and after an erasure.
  After the erasure, a PUT through 0.1.0 that began before a delete and ended after it was set aside. So it is in a group that is not crowded, since such a write goes by its date.
- **Test:** `TestARepeatedChangeInACrowdedGroupHasAVerdict` in internal/meta/catalog, and `TestAKeyThatWasSeenAbsentIsDeletedOnlyIfNothingElseIsLater` in internal/ops/recovery. The author also ran the whole case on real processes, where it failed before the fix.
- **Tried to break it:** A second tester filled a group on real processes, repeated completions and deletes, deleted absent keys whose admitted PUTs then landed, and erased and restored the group. All 41 keys were right. No gateway was killed. The catalog's test fails without the fix.
- **Cost:** such a request takes one more read and its verdict, and gets 503 if that cannot be stored.
