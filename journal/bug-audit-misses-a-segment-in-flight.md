# The audit misses a segment that is in flight

**Fixed,** but for a write that outlasts two looks. With no fault, the status said "Degraded", and repair compared slots that lacked nothing. No data was at risk.

- **Found by:** the outside check's `storm`, seed 4103, on a starved machine, which was not healthy within 300 s. With the audit every 2 s and no fault, 22 of 35 statuses were not healthy.
- **Cause:** the audit passes over young objects, but the names of the log's files have no date. A segment that had reached two of a site's three holders when they were listed marked the third as unverified. The audit did ask again, and then went by the first answer.
- **Fix:** it goes by the second. Of 33 marks in a traced run, that would have removed 28.
- **Left:** in the other five the holder still lacked the file. Such a mark costs one comparison of the slot, and the default audit runs once a day. A second look after 10 s was built (02e7132f) and reverted, since it needs a timer and a queue.
- **Test:** `TestAFileThatWasStillOnItsWayIsNotMissed`.
