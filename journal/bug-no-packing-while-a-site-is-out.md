# Small objects can fill the disks while a site is out

**Open.** Nothing is packed while a site is out, so objects of up to 128 KiB stay whole copies until it returns. No data is lost, and no answer is wrong.

- **How it showed:** In a simulation with a site cut off, 80 small objects were all still copies after twenty times `pack_after`.
- **Found by:** reading the code, and then this test. That a full archive does not pack either was only read.
- **Cause:** The job waits for all sites (`SitesIn`).
- **Test:** `TestSmallObjectsArePackedWhileASiteIsOut` in test/sim/pack.
- **What a fix needs:** Packs on three sites. Recoding must then move such a pack as one, since it would now make whole copies of every object again. No fix was tried.
