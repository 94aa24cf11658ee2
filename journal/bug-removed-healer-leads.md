# A removed healer kept its site from having a leader

**Fixed.** A thief with a healer's certificate could write its site's leader key with no lease, or a very long one. After the thief had been removed, that site repaired and freed nothing until the map's group was erased.

- **Found by:** A tester of the operator's commands, on real processes.
- **Cause:** A healer gave way to any other name in the key. And a leader whose key had been overwritten never noticed, although all its changes failed.
- **Fix:** A healer takes over a key that has no lease, or that names no healer of its site in the topology. A leader reads its key every 3 s, and stands for election again if that has changed.
  If the thief has written the name of a healer that is in the cluster file but does not run, under a long lease, start that healer or remove it.
- **Test:** `TestAForgedLeaderKeyLeavesNoSiteWithoutALeader` in test/stolen_healer_test.go.
- **Tried to break it:** A second tester only read it, and saw no fault. Elections during an `apply` were not tried.
- **Cost:** That read. A standby that has yet to hear of a new healer may take the lead from it once.
