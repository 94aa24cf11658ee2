# A PUT that got `SlowDown` or 499 became current in a restore

**Fixed.** A PUT that was given up while it was at the disks was refused with no verdict. If the catalog was lost before its stripes were freed, a restore made it current, also over an acknowledged object, which was set aside.

- **How it showed:** with one site's disks slow, 140 PUTs got `SlowDown` after 3 s. All were current after a restore. So were 10 of 10 whose clients had closed their own direction and got 499.
- **Found by:** a tester of the S3 clients, on real processes.
- **Cause:** nodes finish what they were sent, so such a write can be whole on them. The gateway stored a verdict only on a write that it knew to be whole, and only if the error was a 4xx by then. `SlowDown` and 499 were put in the error's place later.
- **Fix:** a write counts as whole once its last run has been sent. It is then refused, with a 4xx, 507 or `SlowDown`, only after its verdict is stored, and gets `ServiceUnavailable` if that fails. No refusal replaces the error of one that has no verdict.
- **Weighed and dropped:** to answer `ServiceUnavailable` at once. That is true and costs nothing, but overload would then look like a fault, to clients and in the status.
- **What remains:** parts had no such verdict at first. [They have now](bug-refused-part-returns.md), also [if their owner dies](bug-refused-part-of-dead-owner.md).
- **Test:** `TestARestoreBringsBackNoPutThatWasToldToSlowDown` in test/overload_test.go, and `TestAWriteThatTheNodesMayHaveIsRefusedOnlyAfterItsVerdict` in internal/gateway/s3.
- **Tried to break it:** a second tester, on real processes. None of 1,392 PUTs that got `SlowDown` came back, nor did small, coded, empty, copied or completing writes that got 499. A part did. The late refusals took 5 to 13 s. The cluster test repeats its flood until some are late, since one in twenty brought none.
- **Cost:** such a refusal waits for a verdict, behind the same slow disks, and holds its place at the gateway meanwhile. With one site's disks 40 times slower, 20 of 600 PUTs were stored where about 95 had been, in one run each.
  A PUT that is refused before it goes to the disks, as most in a flood are, costs nothing more.
