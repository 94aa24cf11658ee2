# Repair of small coded objects passes promise 5

**Open.** With `copies_up_to` lowered, the repair of coded objects of under about 100 kB sends more between sites than promise 5 allows: 1.4 for each byte at 10 kB, against 1.07.

- **How it showed:** With `mbr` and one dead node, the link meter gave 1.04 for objects of 132 kB, 1.29 at 20 kB and about 1.4 at 10 kB. `status` shows 1.001, since it counts only the answers.
- **Cause:** Each question names every stripe, in about 28 bytes, to each of three sites. A fragment of a 10 kB object has a few hundred bytes, and the promise leaves 7% of that for everything else.
  The default keeps such objects as whole copies, which are repaired inside the site.
- **Why it is open:** No shorter name would do, since even the ids alone are over the allowance. The other sites would have to find a batch's stripes themselves, from its first and last id and a digest.
  That is a new call between gateways, with a way back for when their lists differ. It was not attempted. The cluster file cannot refuse the setting, since 0.1.0 allowed it. The README and the guide state the size.
- **Test:** `TestRepairOfSmallCodedObjectsKeepsPromise5` in test/bug_small_stripes_exceed_promise_5_test.go, which is expected to fail.
