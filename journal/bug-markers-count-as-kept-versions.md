# A repeated delete let a rule erase the version that it was to keep

**Fixed.** With `NewerNoncurrentVersions` 1, a PUT and two DELETEs left two delete markers and no data.

- **Found by:** a tester (a model), on real processes.
- **Cause:** `keyJudge` counted every newer version, and a retried DELETE adds a second marker.
- **Fix:** only old versions with data count, and only those are what a removal's transaction requires to be there still. An old marker goes by the same count, so the rule removes nothing that it kept before.
- **Test:** `TestDeleteMarkersAreNotAmongTheOldVersionsThatARuleKeeps`.
- **Cost:** markers above the kept versions stay, at one row each.
