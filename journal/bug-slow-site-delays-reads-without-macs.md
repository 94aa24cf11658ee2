# A slow site delayed reads of data without usable MACs several times over

**Fixed.** No such read was wrong, but a client could time out.

- **How it showed:** With one site's nodes 1 s late, a simulated GET of 6 MB took 6 s longer than with MACs. On real processes, with a site 2 s late, 6 of 18 timed out.
- **Found by:** attacking [the fix for such data](bug-new-root-key-drops-macs.md), which had this as its cost.
- **Cause:** The reads that confirm a stripe ran in turn, and all but one need the slow site.
- **Fix:** After 0.2 s the rest run at once, as far as memory is free and the gateway is not crowded (gateway/object/confirming.go). If only one ends, the site that it left out is the slow one.
  The others then get as long as the MD5 would take at that speed, and after that the gateway goes by the MD5. What counts as verified is unchanged.
- **Tests:** `TestASlowSiteDelaysReadsWithoutMACsLittleMoreThanOthers` in test/sim/security, and confirming_test.go in internal/gateway/object, which adds a forger.
- **How it was attacked:** On real processes, with a whole site 1.2 s late, six GETs of 7 MB took 1.4 to 8.7 s, and 17.5 s before. With MACs they took up to 5.1 s.
- **First attempts:** To wait five times as long as one reading of the object took 1.1 s more than with MACs, in two of eight seeds. Waiting in a `sync.Once` stopped virtual time.
- **Cost:** A read that takes over 0.2 s is decoded five times, where two to four could have done. It borrows the memory for reading ahead. A stripe of a large object still waits for the slow site once, since that is quicker than hashing the object.
