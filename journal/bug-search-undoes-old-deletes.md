# After a migration, the search for lost objects undid deletes

**Fixed.** Under 0.1.0 a gateway crashed amid PUTs, which clients sent again and later deleted. After `migrate`, `restore --lost-objects` put the first attempts under their deleted keys: 19 of 691.

- **Found by** a test of recovery on real processes, across a migration.
- **Cause:** `vacancy` took an absent cell as proof that a key was never deleted. 0.1.0 wrote no cells, and 0.1.1 none for refusals.
- **Fix:** `meta/catalog/marks.go` says since when a catalog has every mark. A write of 0.1 is older than any such time, and is set aside. Its label's framing shows that, so this needs no date, and holds in a cluster that 0.2.0 migrated.
- **Tests:** `TestNoMarkProvesNothingFromBeforeMarksWereKept` in meta/catalog.
- **Cost:** an object that 0.1 stored, and whose record is lost, comes back in `regrow-set-aside`, unless it has been recoded since.
