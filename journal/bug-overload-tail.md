# Requests that were let in during an overload waited for many seconds

**Fixed.** In a surge, reads that had been let in took 5 to 7 s, and writes up to half a minute, where they should have been served quickly or refused.

- **How it showed:** with ten objects on 24 slow disks and a step to 16 times the usual load, the p99 of admitted reads was 7.2 s. In a flood of PUTs it was 25 s. The suite's test had been weakened to fit, and still failed 2 runs of 25.
- **Cause:** the gate limited only the number of all requests, and refused none until some had finished late. Those that were let in gathered at the hottest disks. At the start of a surge every read also went round its late disk, which multiplied the work, so that for a second hardly any finished.
- **Fix:** in overload, and only then, a GET or PUT that has been let in can still get `SlowDown` (admission/watch.go). That is at once if a disk's line is longer than it can serve in time, and otherwise when the request is overdue. No read goes round a late disk while most disks have a line. The same surge now serves 500 to 720 reads a second, where it served 342, with a p99 of 0.65 to 0.78 s. The flood's p99 is 3.6 to 4.9 s.
- **Test:** `TestReadsThatAreLetInDuringASurgeOnFewHotDisksAreQuick` in test/overload_test.go. Beside it are `TestOverloadIsRefusedAndShownAndEndsWithItsCause` and `TestWritesThatAreLetInDuringAFloodAreQuickOrRefused`, which passed 40 of 40 and 15 of 15 runs on a crowded machine. `TestAClusterThatMakesEveryRequestOverdueStillServesHalf` and its neighbours in internal/gateway/admission.
- **Cost:** a flood of PUTs stores fewer each second, 21 to 56 and mostly about 30, where it stored 56, since the disks' group commits are smaller and a PUT that is given up has wasted its work. Until overload has been recognised nothing is given up. For writes alone that takes about 4 s, since it must not be mistaken for a stall. Parts and copies are never given up.
- **Failed attempts:** a limit in time alone. The disks then worked mostly for requests that had been given up, and stored 5 PUTs a second. Lines without regard to the gate's floor refused a few reads of the normal load after the surge.

Changed test: `TestOverloadIsRefusedAndShownAndEndsWithItsCause` is back in its first form, with no warm-up, 300 reads a second and a p99 of 1 s.
