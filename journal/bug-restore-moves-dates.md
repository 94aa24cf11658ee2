# A restore moves an object's date back if it has no verdict

**Open.** An object that neither a backup nor a [verdict](verdicts.md) has comes back dated when its write began, and not when it was committed. If another version was written in between, a client that has that one gets 304 for `If-Modified-Since`. The bytes and the ETag are right.

- **When:** the catalog is lost, and the last backup is older than the verdicts, which last two or three days. Or the object was written since that backup by 0.1.0, or by a gateway that died before it answered.
- **Found by:** the [outside check](promise-checks.md), in which 36 dates moved after an upgrade.
- **Cause:** a label is stored before the commit, which chooses the date. Only the record and the verdict have that.
- **Why it stays:** the nodes then hold the same bytes whenever the commit came, so no restore can work the date out. A later guess would move every such date, and make `aws s3 sync` skip files that have changed.
  To date objects by the start of their writes makes [dates go back](bug-last-modified-goes-back.md) with no fault at all. What would mend it, for new writes, is to keep each date on the nodes for as long as its object. That is a new format, and was not begun.
- **Until then:** take daily backups, and one after an upgrade. `If-None-Match` is not affected.
- **Test:** `TestARestoreKeepsAnObjectsDateWithoutAVerdict` in test/bug_restore_moves_dates_test.go, marked as expected to fail.
