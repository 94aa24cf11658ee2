# A backup that was dated ahead made a restore undo deletes

**Fixed.** If too few gateways ran to tell the time, a backup took its date from its own machine. With that clock over an hour ahead, a restore from it could bring back objects that were deleted afterwards, and forget new buckets.

- **Found by:** a tester, on real processes.
- **Cause:** a restore reads verdicts from an hour before the backup's date on.
- **Fix:** if the sites have not agreed on the time, the file gets the date of the latest [token](../docs/metadata.md#how-a-rollback-is-noticed) that two sites have vouched for. That is never ahead. The status still shows the machine's.
- **What remains:** a backup that was taken before the fix keeps its date.
- **Test:** `TestABackupFromAClockThatIsAheadHidesNoLaterDelete` in test/recovery_test.go.
- **Tried to break it:** the author ran the tester's case again. A second tester, on real processes, took a backup 2 hours ahead with all gateways and healers off, and changed objects, buckets and uploads before and after it. The restore gave them all as they had been.
- **Cost:** a restore from such a backup reads more verdicts, if the healers had been down for long.
