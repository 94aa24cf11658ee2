# A delete's verdict could outlast that of a later PUT

**Fixed.** If a key was deleted while a PUT of it was under way, and the catalog was lost with no recent backup just when only the delete's verdict was left, a restore put the acknowledged object in `regrow-set-aside`.

- **How it showed:** with the order forced. The delete's verdict must have the later date, from a clock that is ahead or a late store, and a daily horizon must fall in the seconds between the two.
- **Found by:** a second engineer, by reading. The author of the fix found the reverse in the same way: if a commit's verdict outlasted its delete's, one node's leftover copy brought the object back.
- **Cause:** verdicts are freed by date. What was left looked just like a write that never committed, followed by a delete. Nothing said how far the freeing had come.
- **Fix:** a node notes, for each group, the latest date of a stripe of verdicts that it frees, and does so durably first. A site that has freed up to a date has no write without a key from before `abandon_after` later.
  So a verdict from before that date, or up to 10 s after it, no longer keeps a key from a write which such sites have kept, and does not speak for a leftover. It takes two nodes of a site, and half of the sites that have the write.
  This replaces the guess from the oldest verdict in [the fix for overwrites](bug-verdict-outlasts-the-next.md).
- **Weighed and dropped:** to have a gateway store each horizon as a verdict. Sites free at their own pace, so one horizon would either wait for a site that is away, or disarm verdicts which a slow site's garbage still needs.
  And to free deletes' verdicts sooner than commits', which would let a leftover copy come back for hours.
- **Test:** `TestARestoreKeepsAPutWhoseVerdictWasFreedBeforeAnEarlierDeletes`, `TestARestoreLeavesDeletedWhatOnlyAnEarlierVerdictSpeaksFor` and `TestAnOrphanDoesNotFollowALaterWriteInAQuietGroup` in test/verdict_freeing_test.go,
  `TestAVerdictIsPassedOnlyByHalfOfTheSites` in internal/ops/recovery, and `TestHowFarVerdictsWereFreedSurvivesAPowerCut` in internal/node/witness.
- **Cost:** one more synced write when a node frees verdicts. A second section in its `witness` files and a field in its testimony, both of which 0.1.0 ignores.
- **Tried to break it:** a tester of restores, on real processes, read every path that frees a verdict, and ran four restores and three minutes of random faults with verdicts freed within seconds. They found nothing. They did not try wrong clocks.
