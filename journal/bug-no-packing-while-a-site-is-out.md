# Small objects could fill the disks while a site was out

**Fixed.** Nothing was packed while a site was out, so objects of up to 128 KiB stayed whole copies until it returned.

- **How it showed:** In a simulation with a site cut off, 80 small objects were all still copies after twenty times `pack_after`.
- **Found by:** reading the code, and then this test.
- **Cause:** The job waited for all sites, since recoding would have made whole copies of a pack's objects again.
- **Fix:** Packs are made on three sites too, and recoding moves such a pack as one (`gateway/recode/widen.go`).
- **Tests:** `TestSmallObjectsArePackedWhileASiteIsOut` and `TestAPackOnThreeSitesMovesToFourAsOne` in test/sim/pack.
- **How it was attacked:** On real processes, one cut link had kept 9 of 16 buckets from being packed, for the same cause. With the fix all were packed. Recoding still waits in the gateways at both ends of such a link.
- **Cost:** What is packed during an outage crosses the links once more afterwards.
- **Left:** [a full archive](bug-full-archive-is-not-packed.md).
