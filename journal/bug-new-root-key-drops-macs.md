# Data without usable MACs could be read wrong

**Fixed.** What 0.1.0 wrote, or what was written before the first S3 key was replaced, has no MACs that a gateway can trust. Beside a hostile node, a range of it could be wrong, and a whole read sent wrong bytes before it broke off.

- **How it showed:** In a simulation, one node forged five bytes and the key was replaced. With all nodes up, a GET sent the forgery and then broke off. With a site and two nodes out, a range had it, with no error.
- **Found by:** reading the code, and then a test of one stripe.
- **Cause:** A whole read was compared with the MD5 only after it had been sent. A range was confirmed by other nodes, and one that the others could not do without was believed.
- **Fix:** No node is believed. Such blocks must come out the same without each site that had a part in them. If they cannot, the gateway first reads all that the catalog's MD5 covers, and makes MACs of it in memory.
  If the MD5 is wrong, it reads again without each helper whose absence changes some bytes. Blocks that are a whole object or part by themselves are simply hashed before they are sent.
  That also makes 0.1.1's data readable with a site out when a later key shares its [band](bug-new-key-shares-band.md).
- **Tests:** `TestDataFromBeforeANewRootKeyIsNeverReadWrong` in test/sim/security, and `TestMACsStillHoldAfterTheRootKeyIsReplaced` and whole_test.go in internal/gateway/object.
- **Cost,** for such data only:
  - A whole read of several stripes decodes each up to five times, where it was once.
    Those reads ran in turn, so a slow site [delayed each](bug-slow-site-delays-reads-without-macs.md): with its racks 1 s late, a GET of 7 MB took 4.2 s, and 1.1 s before.
    In one run with a whole site 2 s late, such GETs took 20 to 72 s and 6 of 18 timed out. With MACs they took up to 16 s.
  - While a site is out, the first range of an object reads all of it, or all of its part if the object has over 256 extents. A gateway does eight of those at once. They go on if the client gives up, so that a later try succeeds.
  - `regrow cache fetch` failed then, which is [fixed](bug-cache-fetch-needs-macs.md).
  - The memory for 0.1.1's tables of MACs is halved.
- **Not covered:** A restore from fragments takes its MD5s from the bytes, and [believes a node that it cannot do without](bug-restore-believes-one-node.md).
- **A design that was dropped:** to keep the earlier keys and go by their MACs. The MACs' key follows from the S3 key, so its thief and one node could forge all that was stored before the theft.

Changed tests: the reads in vouch_test.go now name their object's hash, as the S3 front does. Three tests there let a later key of the same band fail, and no longer do. One now also forges data that has no MACs.
