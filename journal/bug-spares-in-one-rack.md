# Spares that shared a rack were called ready

**Fixed.** In a site of six racks, both spares of every stripe lay beside two of its fragments. `ready_share` was 1, with no warning. A site, that rack and one more node then took 40 of 40 objects, which the manual says that ready spares outlast.

- **Found by:** a tester (a model), on real processes.
- **Cause:** the share counted any spare on a node outside the volume. Placement prefers the least crowded rack, but takes any if none is better.
- **Fix:** a volume counts only if its fullest rack, one more node and the fragments that it lacks already are together no more than the site makes up for. Two spares on one node do not count either. `placement.SpareWarning` works out from the cluster file whether any placement could do that, for `init`, `plan`, `apply` and the status.
- **Kept:** such spares are still made, since they save bytes between sites after scattered losses.
- **Cost:** a site with four racks, or with six racks and `spares: 1`, now shows a share of 0, where it showed 1.
- **Test:** `TestSparesAreReadyOnlyIfTheyMakeUpForARackAndANode` in internal/healer/spares, and `TestRacksThatSparesCannotProtectAreNamed` in internal/cluster/placement.
