# A restore believed one node

**Fixed.** A node that had been taken over could have a restore release acknowledged objects, or record other bytes as theirs.

- **How it showed:** one node rewrote its own copies of the verdicts, with checksums to match. After the loss of the catalog, all 30 objects were released as refused. Its forged copies of small objects were served as a success.
- **Cause:** a restore took whatever it had decoded, if the checksums were right. It also counted a stripe that one node listed for all the nodes that were alike at the census.
- **Fix:** it codes each stripe again, and compares the result with the SHA-256 that the holders give of their fragments. So many must match that no one node or site can have made it up, unless nothing can be decoded without that one.
  Otherwise it reads again without each site, and then without each node. If the two nodes that list for the others differ, all are asked. A copy that just one node has, and witnesses lack, is at most set aside.
- **Test:** `TestOneNodesForgedVerdictsMisleadNoRestore` and `TestOneNodesForgedCopiesBecomeNoObjectsInARestore` in test/forged_restore_test.go, and `TestNoOneNodeDecidesWhatARestoreReads` in internal/ops/recovery.
- **Cost:** the nodes read each coded stripe once more, whole, and two of them each copied one. The restore's machine codes and hashes 1.6 times what it reads. An operator may now call `vouch`. Nodes of 0.1.0 refuse that, and are believed as before.
  A node does that reading behind its clients and repair. One that takes over 30 s is left out for ten minutes.
- **Tried to break it:** a second engineer, who wrote none of it, froze one node after the listing, which then cost two minutes for each stripe. That is mended (`TestANodeThatHangsIsNotWaitedForAgain`).
  They read what happens with a site out, and with a node that lies only in its fingerprint, and found nothing.
- **Failed attempts:** to decode twice and compare. With `mbr` and `msr` the two plans use the same pieces of a node, so a lie gave the same bytes twice.

Changed test: in `TestAFewNodesListForAllThatAreAlike`, a node that hides its stripes now has all the others asked, so the exact number of calls is 82 and not 4.
