# A restore moves an object's date back if it has no verdict

**Fixed.** This is what happened. An object that neither a backup nor a [verdict](verdicts.md) has comes back dated when its write began, and not when it was committed. If another version was written in between, a client that has that one gets 304 for `If-Modified-Since`. The bytes and the ETag are right.

- **When:** the catalog is lost, and the last backup is older than the verdicts, which last two or three days. Or the object was written since that backup by 0.1.0, or by a gateway that died before it answered.
- **Found by:** the [outside check](promise-checks.md), in which 36 dates moved after an upgrade.
- **Cause:** a label is stored before the commit, which chooses the date. Only the record and the verdict have that.
- **Why the nodes cannot mend it:** the nodes then hold the same bytes whenever the commit came, so no restore can work the date out. A later guess would move every such date, and make `aws s3 sync` skip files that have changed.
  To date objects by the start of their writes makes [dates go back](bug-last-modified-goes-back.md) with no fault at all. What would mend it, for new writes, is to keep each date on the nodes for as long as its object. That is a new format.
- **Fix:** [No verdict is freed until backups cover it](backups-cover-verdicts.md), and a restore fetches such a backup if it needs one. A write that was never acknowledged still gets the date at which it began.
- **Test:** `TestARestoreKeepsAnObjectsDateWithoutAVerdict` in test/sim/restore.
