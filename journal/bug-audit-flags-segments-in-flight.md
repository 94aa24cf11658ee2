# The audit took a segment that was being written for a missing one

**Fixed.** With no fault, the status said "Degraded", and repair started jobs with nothing to do. On a starved machine with an audit every 2 s, 22 of 35 statuses were not healthy.

- **Cause:** The audit passes over young stripes, but a ledger's file has no date in its name. A segment that had reached two of three holders marked the third unverified, even if it was there at the audit's second look.
- **Fix:** The second look comes 10 s later, and only a holder that lacks the file both times is marked. To heed an immediate second look would have removed 28 of 33 false marks.
- **Tried:** To wait the 30 s after which a ledger gives a write up failed `TestTheAuditFindsAMissingCopyOfASegment`, which wants the copy back by then. So a write that takes over 10 s can still be marked.
- **Test:** `TestOnlyAFileThatIsStillMissingOnceItsWriteIsOverIsRepaired` in internal/healer/reclaim.
- **Cost:** A file that is truly missing is repaired 10 s later, or by the next pass if the leader changes meanwhile.
