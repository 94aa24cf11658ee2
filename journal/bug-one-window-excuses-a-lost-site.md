# One node's maintenance kept a lost site from being rebuilt

**Fixed.** With five sites, a site that was destroyed was not rebuilt while any one of its nodes had a window of maintenance, which may last seven days.

- **Found by:** a script that put one node into maintenance in a lab, and destroyed its site.
- **Cause:** `judgeSites` in `healer/core/takeover.go` excused a site if any of its nodes was excused.
- **Fix:** only windows that cover all of the site's nodes explain why it is out.
- **Cost:** if the maintenance of a rack stops the site's last gateway and healer for over 48 times `dead_after`, the site is rebuilt elsewhere. Its data is out of reach for that long.
- **Tests:** `TestOneNodesMaintenanceDoesNotExcuseItsLostSite` and `TestASiteInMaintenanceIsNotRebuilt` in `test/sim/takeover`.
