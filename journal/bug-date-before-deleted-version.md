# A version could be dated before one that was deleted

**Fixed.** If a key was written, read and deleted while another PUT of it was committing, that PUT could be dated before the deleted version. A reader of the deleted one then got 304 for `If-Modified-Since`.
For the same reason a PUT of a new key whose client had hung up could land after a later delete.

- **Found by:** the author, by reading, while fixing [dates that went back](bug-last-modified-goes-back.md).
- **Cause:** A commit requires the version that it saw. But a deleted key left no record, so it looked just as it did before it was written.
- **Fix:** Each delete, of an absent key too, writes one of its group's 65,536 empty *cells*, chosen by a hash of the key. A commit on an absent key requires that its cell is as it saw it. If the cell has ever been written,
  the commit is dated no earlier than the group's latest second, so a clock that is behind does no harm either. Cells are never removed, so nothing depends on pruning or on a clock.
  A cell that changes again under the second try may be a hot one. The next try then requires an absent key and no later second, as on a hot key. That keeps dates in order, and starves nobody.
- **Failed attempt:** Requiring that nothing in the group was dated two seconds later left one second open, and all later tries. Without that slack a slow site could write nothing. It is gone.
  A record for each deleted key was weighed: to prune those makes "absent" ambiguous again.
- **What remains:** Gateways of 0.1.0 write no cell, and date as they did.
- **Tests:** `TestAVersionIsNotDatedBeforeOneThatWasDeleted`, `TestAKeyThatKeepsComingAndGoingStarvesNoWriterAndKeepsItsDates`, `TestANewKeyIsNotDatedBeforeWhatAClockThatIsAheadHasDeleted`, `TestDeletesOfOtherKeysStarveNoWriter`
  and three new cases of `TestAChangeThatIsHeldUpAfterTheLastLookUndoesNoLaterOne`, in internal/meta/catalog. All failed before.
- **Changed test:** `keepsLittle` in test/records_test.go sends one delete of its own, to raise the floor. It now leaves one cell out of the count of keys, and still counts its bytes. A second cell counts, so one for each image would fail. The limits are the same.
- **Tried to break it:** The outside check's `moments` held on real processes.
  A second tester raced PUTs and deletes of five keys on real processes, while gateways were paused for up to 1.8 s: none of 681 reads went back in date. A key that was deleted without pause starved no site, at 60 ms between sites. Load beside two gateways of 0.1.0, restores of an erased and of a rolled-back group, and deletes in a group at 90% gave no wrong answer. Clocks were not skewed. Three of the tests fail without the cell's condition, and `keepsLittle` was read and is as strict.
- **Cost:** One more empty put in each delete, and up to 65,536 keys of 10 bytes in a group, for good. A new key takes a second round trip if a key of its cell was deleted during its upload: 1.5% of them, for 1,000 deletes in the group meanwhile.
  Once a group has had many deletes, new keys too go by the fastest clock among the gateways.
