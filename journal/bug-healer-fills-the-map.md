# A healer's certificate could fill the map's etcd

**Fixed.** No site could then open or repair a volume.

- **Found by:** reading, and then a test with five real members, which ended in "database space exceeded".
- **Cause:** the rules said what a healer may write, but not how much.
- **Fix:** once half of a member's room is in use, it grants each site's healers 1/128 of that room in half an hour, and as much growth in all. Every put and lease passes that one check, whatever its key.
- **Cost:** none below half. Above it, a site that has spent its ration changes nothing until the ration refills, the group shrinks or the member restarts. So a map that honestly takes half of `etcd.quota` needs a larger one.
- **Not covered:** the database's size lags behind the requests that are under way. A thief with gigabytes of those at once was not tried.
- **Test:** `TestAHealerDoesNotFillTheMapsGroup` in internal/meta.
