# A slow site delays reads of data without usable MACs several times over

**Open.** No such read is wrong, but a client may time out.

- **How it showed:** With one site's nodes 1 s late, a simulated GET of 6 MB took 6 s longer than with MACs. On real processes, with a site 2 s late, 6 of 18 timed out.
- **Found by:** attacking [the fix for such data](bug-new-root-key-drops-macs.md), which has this as its cost.
- **Cause:** The reads that confirm a stripe run in turn, and all but one need the slow site.
- **Test:** `TestASlowSiteDelaysReadsWithoutMACsLittleMoreThanOthers` in test/sim/security.
- **What a fix needs:** To run them at once, with memory for each, or to turn to the MD5 once one is late. No fix was tried.
