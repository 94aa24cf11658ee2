# Repair believes the last whole copy in a site

**Open.** If a hostile node is the only holder of a small object that answers in its site, repair copies its junk to the site's other two positions, and the status calls that sound. Other sites' copies are not harmed, and [`regrow check --read` finds it](bug-junk-passes-the-check.md).

- **Found by:** a simulation, while [the general case](bug-drain-keeps-junk.md) was fixed.
- **Cause:** A repair that stays in a site asks other sites for a manifest only to break a tie (`Gatherer.Denied`).
- **What was tried:** to ask them whenever the site has no second holder. That stopped the junk. But a blackout then sent 240 to 368 bytes between sites, where `TestRacksThatReturnOneByOneCostTheLinksNothing` and its promise allow none.
- **Test:** `TestASitesLastHolderPutsNoJunkOnItsNeighbours` in test/sim/security.
- **What a fix needs:** manifests that a gateway has signed, which is a new stored format.
