# A verdict that outlasted the next one emptied its key

**Fixed.** If two PUTs of a key had overlapped, and only the earlier one's verdict was left, a restore with no recent backup set the later one aside.

- **How it showed:** it was found by reading, and the test reproduces it with two clocks 8 s apart.
- **Cause:** verdicts are freed by their stripes' dates, which need not be in the order of their revisions. The one that was left named a version that had been freed, and the other write had not seen that version.
- **Fix:** a commit whose version has been freed proves that there was a later change, so it no longer keeps from the key a write with no verdict, if the nodes say that their freeing [has come that far](bug-delete-outlasts-a-later-put.md).
- **Test:** `TestARestoreKeepsAWriteWhoseVerdictWasFreedBeforeAnEarlierOne` in test/verdict_freeing_test.go.
- **Cost:** none.
- **Tried to break it:** a second engineer, who had found it and wrote none of the fix, saw that an old orphan could then follow a delete that got no verdict. The first answer was to ask that the write be older than all verdicts, which failed in a group with no earlier one.
  `TestAnOrphanDoesNotFollowALaterWriteInAQuietGroup` shows that, and the nodes' word has mended it.
