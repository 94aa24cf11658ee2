# Deletes of absent keys filled a catalog group

**Fixed.** A key could fill the last tenth of a crowded catalog group by deleting objects that never existed, after which it could not be revoked and nothing could be deleted.

- **How it showed:** At 90% of a small quota, four batch deletes of absent keys took the group to 100%.
- **Cause:** Each delete wrote a receipt, which stays for six hours, although it freed nothing. CORS rules and refused completions could be written without end
  too.
- **Fix:** In a crowded group, a delete whose key a quorum says is absent succeeds with no write. New CORS rules get 507, unchanged settings are not written,
  and a completion's condition is checked before it stores anything.
- **Test:** `TestDeletesOfAbsentKeysDoNotFillACrowdedGroup` in test/crowded_group_test.go, and `TestWhatFreesNothingWritesNothingToACrowdedGroup` in
  internal/meta/catalog/change_test.go.
- **Cost:** CORS rules can be removed, but not changed, while any group is crowded.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
