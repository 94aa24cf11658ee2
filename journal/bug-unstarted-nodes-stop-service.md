# Nodes that were added and not yet installed could stop service

**Fixed.** If over half of a site's nodes in the topology were silent, that site confirmed no group as current, although they held nothing. With that in three sites, a restarted gateway gave 503, nothing was freed, and a new healer repaired nothing. The status was healthy.

- **How it showed:** one `apply` added 10 nodes beside 8 in each site, and a gateway was restarted before they were installed. Dead nodes that stay in the file counted in the same way.
- **Found by:** a tester of the operator's tools, and separately a tester of the core.
- **Cause:** a site speaks for a group's [tokens](rollback.md) when half of its nodes answer, and that was half of the topology's.
- **Fix:** if fewer answer, silent nodes without a slot are left out of the count. Two must still answer, and a map that has no holder in the site leaves none out.
- **Why that is safe:** the map may itself have gone back. But if the holders have changed meanwhile, the nodes that answer have tokens which it lacks. A restore still goes by half of the topology when it asks whether a key was revoked,
  so it distrusts the keys until those nodes run. It could be misled only if they were started after the loss, while the nodes that ran before were silent. Emptied disks could do that already.
- **What remains:** a restore of the map cannot tell such nodes from holders that are off, so with that many it [asks](../docs/recovery.md#limits) for `--accept-loss`. A tester of restores met that.
- **Test:** `TestNodesThatAreAddedAndNotYetStartedStopNothing` in test/apply_test.go.
- **Tried to break it:** A second tester added 10 unstarted nodes beside 8 in each site on real processes, revoked a key, and rolled both groups back with new gateways and 3, 4 and then all 8 nodes up. Both were fenced, and neither the key nor a lost write got any answer but 503. The restore then asked for `--accept-loss`, and was not taken further. Its test fails without the fix.
- **Cost:** while that many are silent, each gateway and healer goes through the map twice a second.
