# A pause for everywhere missed a site that joined

**Fixed.** `regrow repair pause` and `repair limit`, given for everywhere, did not hold in a site that was added later.

- **How it showed:** During a pause, a new site took 32 MB over the links.
- **Found by:** testing sites on real processes.
- **Cause:** "Everywhere" was stored as the sites of the moment, and of the command's own copy of the topology.
- **Fix:** The command catches up first. It also gives the setting to a stand-in, `LaterSites`, whose record counts for a site that has none. To lift it in one site then stores a zero.
- **What remains:** Processes of 0.2.0 ignore the stand-in. They take a zero budget, which is stored only beside one, for no limit. A setting that 0.2.0 made must be made again before a site is added.
- **Tests:** `TestASettingForEverywhereHoldsInASiteThatJoinsUntilItIsLiftedThere` in internal/meta/clustermap.
- **Cost:** Two more reads of the map for each command.
