# A restore during a move raised a false alarm

**Fixed.** The status warned `unreferenced-data` although every object had its record, and nothing left that site's quarantine until `regrow reclaim resume`. Nothing was lost.

- **Found by:** testing on real processes, with drains and nine restores under load. That run was not repeated. A simulation with four restores under load raised the alarm with a drain, and quarantined nothing without one.
- **Cause:** a restore rebuilds the map from the nodes, and so forgets former holders and unfinished moves. Their slots go into quarantine, rightly, since the restore may have chosen the wrong copy. But every stripe in them counted as one that nothing refers to.
- **Fix:** the healer lists such a slot, and counts only the stripes that the catalog neither refers to nor has lately released, and that the other sites have not freed (`appraise.go`). The slot is still kept for the grace period, and compared before it is dropped.
  Nothing leaves the quarantine while the stripes that are yet to be listed could raise the alarm. Until its list has ended, a slot counts in full if the alarm is on, or once its grace period is over.
- **Weighed and dropped:** to have the restore record those nodes as former holders. Their copies would then go with no grace period.
- **Tests:** `TestSlotsWhoseMoveARestoreForgotAlarmOnlyIfObjectsAreLost` in test/sim/takeover, which fails without the fix, and also demands the alarm once records are really lost. `TestASlotAlarmsByWhatItsAppraisalFinds` in internal/healer/reclaim.
- **Cost:** each leader lists each quarantined slot once, with four reads of the catalog for each write in it. It does so again after `reclaim_after` while some stripe counts.
- **How it was attacked:** the first fix counted stripes that were deleted and not yet freed. `TestDeletesThatAreYetToBeFreedRaiseNoAlarmInSuchSlots` showed that. On real processes, a site was drained with its nodes down, and the map restored. Their return raised the alarm without the fix, and none with it.
