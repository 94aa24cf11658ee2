# A delete's verdict can outlast that of a later PUT

**Open.** If a key was deleted while a PUT of it was under way, and the catalog is lost with no recent backup just when only the delete's verdict is left, a restore puts the acknowledged object in `regrow-set-aside`.

- **How it showed:** by reading, and with the order forced. The delete's verdict must have the later date, from a clock that is ahead or a late store, and a daily horizon must fall in the seconds between the two.
- **Cause:** verdicts are freed by date. What is left looks just like a write that never committed, followed by a delete. For an overwrite this is [fixed](bug-verdict-outlasts-the-next.md).
- **Until it is fixed:** keep daily backups. A restore ignores the verdicts that its backup has seen.
- **Fix to try:** have a gateway store each horizon as a verdict before healers free up to it, and have a restore ignore the verdicts just above it. They are not needed, since no orphan is older.
- **Weighed and dropped:** to free deletes' verdicts sooner than commits', which would let a leftover copy come back for hours. And to guess the horizon from the oldest verdict, which revives orphans in a quiet group.
- **Test:** `TestARestoreKeepsAPutWhoseVerdictWasFreedBeforeAnEarlierDeletes` in test/bug_delete_outlasts_a_later_put_test.go, marked as expected to fail.
