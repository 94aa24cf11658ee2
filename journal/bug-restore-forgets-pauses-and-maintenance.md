# A restore ended pauses and maintenance

**Fixed.** A restore of the map silently ended `repair pause`, `jobs pause` and all maintenance, so a stopped rack was rebuilt.

- **How it showed:** All three warnings were gone after `regrow restore`.
- **Found by:** testing sites on real processes.
- **Cause:** The ledgers kept a copy only of drains, budgets and limits.
- **Fix:** The copy has the other three too. Their commands make it before they return, and a gateway does if they could not.
- **What remains:** As with drains, a restore can miss what was set while the ledgers were down. Healers may start a repair in the moment before the copy is put back.
- **Tests:** `TestPausesAndMaintenanceOutliveTheMap` in internal/meta/clustermap.
- **Cost:** Those commands also write to the ledgers, and take some seconds more while the ledgers are down. One more read of the map every 10 s.
