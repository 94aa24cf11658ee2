# Repair believed the last whole copy in a site

**Fixed.** If a hostile node was the only holder of a small object in its site, repair copied its junk to the site's other two positions, and the status called that sound.

- **Found by:** a simulation, while [the general case](bug-drain-keeps-junk.md) was fixed.
- **Cause:** A repair that stays in a site asked other sites for a manifest only to break a tie (`Gatherer.Denied`).
- **Fix:** before such a batch, the healer asks a holder in another site for the hashes of the manifests, and hands them to the worker and the targets. A hash that differs counts as a tie.
- **Attempt that failed:** to have the nodes ask other sites whenever theirs has no second holder. They do that by fetching a byte of each stripe, so a blackout sent 226 to 460 bytes of pieces, where `TestRacksThatReturnOneByOneCostTheLinksNothing` allows none.
- **Cost:** the hashes cross a link too, at first [also in a blackout](bug-blackout-checks-last-copies.md): by estimate 60 bytes for each stripe that has lost two of a site's three copies. Like a repair's other questions to `inspect`, they are in the bill under checks, and not among repair's bytes.
- **Not covered:** all before `regrow upgrade finish`. A stripe that a second usable holder lacks was [covered later](bug-junk-beside-a-gap-is-believed.md).
- **Test:** `TestASitesLastHolderPutsNoJunkOnItsNeighbours` in test/sim/security.
