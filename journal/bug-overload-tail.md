# Requests that were let in during an overload waited for many seconds

**Fixed.** In a surge, reads that had been let in took 5 to 7 s, and writes up to half a minute, where they should have been served quickly or refused.

- **How it showed:** with ten objects on 24 slow disks and a step to 16 times the usual load, the p99 of admitted reads was 7.2 s. In a flood of PUTs it was 25 s. The suite's test had been weakened to fit, and still failed 2 runs of 25.
- **Cause:** the gate limited only the number of all requests, and refused none until some had finished late. Those that were let in gathered at the hottest disks. At the start of a surge every read also went round its late disk, which multiplied the work, so that for a second hardly any finished.
- **Fix:** in overload, and only then, a GET or PUT that has been let in can still get `SlowDown` (admission/watch.go). That is at once if a disk's line is longer than it can serve in time, and otherwise when the request is overdue. No read goes round a late disk while most disks have a line. The same surge now serves 500 to 720 reads a second, where it served 342, with a p99 of 0.65 to 0.78 s. A PUT stays in its line until its verdict is stored. Once a flood has been recognised its writes have a p99 under 3 s; its first seconds were [mended later](bug-flood-starts-slowly.md).
- **Test:** `TestReadsThatAreLetInDuringASurgeOnFewHotDisksAreQuick` in test/overload_test.go. Beside it are `TestOverloadIsRefusedAndShownAndEndsWithItsCause` and `TestWritesThatAreLetInDuringAFloodAreQuickOrRefused`. The first of those passed 40 of 40 runs on a crowded machine. `TestAClusterThatMakesEveryRequestOverdueStillServesHalf` and its neighbours in internal/gateway/admission.
- **Cost:** a flood of PUTs stored fewer each second, about 17 with their verdicts, where an unbounded pile stored 56 to 80. That is [mended](bug-flood-starts-slowly.md). Until overload has been recognised nothing is given up. For writes alone that takes about 4 s, since it must not be mistaken for a stall. Parts and copies are never given up.
- **Tried to break it:** A second engineer, who wrote none of it, compared the changed test with its first form, and found that verdicts had moved a flood's wait to after the commit, where no line counted it. That is mended, but for the flood's start.
- **Failed attempts:** a limit in time alone. The disks then worked mostly for requests that had been given up, and stored 5 PUTs a second. Lines without regard to the gate's floor refused a few reads of the normal load after the surge. And reads were at first given up also below the floor, where no line turned new ones away. A hot disk then worked only for reads that had been given up, and `TestGoingRoundBusyDisksAddsATenthToTheirWork` failed now and then, with up to 1.48 accesses for each read. Now both begin at the floor, and a line in which a read was given up turns others away.

Changed test: `TestOverloadIsRefusedAndShownAndEndsWithItsCause` is back in its first form, with no warm-up, 300 reads a second and a p99 of 1 s.

Changed test: `TestWritesThatAreLetInDuringAFloodAreQuickOrRefused`, which is new with this fix, judged a whole flood, and failed once PUTs had verdicts. It judged only the second half until [that was mended](bug-flood-starts-slowly.md).
