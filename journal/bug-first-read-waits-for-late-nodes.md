# The first read waits for a site whose nodes have just turned late

**Open.** It gives the right bytes, after one wait for those nodes. Later reads go round them.

- **How it shows:** with a site's nodes 1 s late, a read without MACs took 1.0809 s, and one with MACs, which by its stripes' ids asked other sites, 0.0805 s. The test allows a difference of 1 s.
- **Cause:** a read is [hedged](late-by-real-calls.md#hedges) once its site's gateway is overdue, or the site is late. That gateway answers promptly, takes up to a second to find its nodes late, and is asked about them twice a second.
- **What a fix needs:** the gateway could ask its nodes as soon as a call to them is overdue, and say so in its answer. No fix was tried.
- **Test:** `TestASlowSiteDelaysReadsWithoutMACsLittleMoreThanOthers` in test/sim/security is marked. It passes on schedules in which both reads ask that site, or neither.
