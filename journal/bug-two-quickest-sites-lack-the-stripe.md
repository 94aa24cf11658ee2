# With two sites a day behind, deleted objects were called lost

**Fixed.** Objects were written while one site was out, and deleted while two others had no healer. When those healers returned two days later, the status warned `unreferenced-objects` of all of them. Nothing was lost.

- **Found by:** a reading of [the last fix](bug-pruning-forgets-unread-deletes.md), and then a simulation.
- **Cause:** the log of released stripes was kept until the two quickest sites had read it. But a site frees a stripe only on the word of two others that hold it, and the quickest two need not.
- **Fix:** the log is kept until all sites but one have read it. Every stripe lies on three or more, so two of those have.
- **Test:** `TestDeletesThatTwoSitesHaveNotReadRaiseNoAlarmTwoDaysLater`.
- **Cost:** while two sites free nothing for over a day, the log grows, until one of them returns or is retired. With three sites nothing changes.
