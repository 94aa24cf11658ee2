# A loaded backup had lost the objects that were packed after it

**Fixed.** After `migrate FILE --accept-loss`, objects that no client had touched since the backup could not be read, and `restore --lost-objects` did not help.

- **Found by** a test of the operator's tools on real processes.
- **Cause:** packing and recoding copy an object, and have the original erased. The backup's record lists the original.
- **Fix:** the migration first lists the stripes that were written since the backup, and reads the first label of each write. Those that may be copies are read whole, and confirmed as in a search.
  A record takes the latest copy that names it as its origin, or has its date, and whose bytes have its size and MD5. A part goes by its upload, number and size.
- **Test:** `TestABackupsRecordsFollowTheirObjectsIntoPacks` in test/sim/restore.
- **Cost:** the migration reads 16 KiB of every write since the backup, and all that objects share or that was recoded. It keeps the list in memory, so an old backup of a busy cluster takes long.
- **Not chosen:** to mend such records in `--lost-objects`. The objects would be unreadable until an operator thought of it, and their copies would be erased after the grace period.
