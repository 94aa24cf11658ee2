# `reform` said that a user's own etcd had a majority

**Fixed.** `reform --all` said "Every group has a majority" while the status said `no-quorum`. With names given, it said the same of groups that were not named.

- **Found by:** a tester (a model).
- **Cause:** It looks only at groups whose members regrow runs, and took an empty result for the health of all.
- **Fix:** It names the groups that it looked at, and says that the user's own etcd must be recovered with etcd's tools.
- **Cost:** None.
- **Test:** `TestReformVouchesOnlyForTheGroupsThatItLookedAt` in cmd/regrow.
