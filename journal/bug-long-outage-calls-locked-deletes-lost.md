# A site that was out for over a day calls a locked bucket's lawful deletes lost

**Open.** If versions of a bucket with Object Lock are deleted while a site is out, and it returns over a day later, `unreferenced-objects` names them. With enough of them, `unreferenced-data` stops that site's erasing until an operator acts. Nothing is lost.

- **Found by:** a tester (a model), with 160 versions and clocks that leapt two days, in 2 of 2 runs. An outage of two hours raised nothing. Packing a write-once bucket during the outage also raised `unreferenced-data`.
- **Cause:** The log of releases is pruned after a day, so the site asks the others whether they have freed the stripes (`freedElsewhere` in healer/reclaim). They keep such stripes for the [grace period](grace-period.md), and answer by their nodes' lists alone.
- **Test:** `TestASiteThatMissedADayOfALockedBucketsDeletesCallsNothingLost` in test/sim/gc.

**What a fix needs:** the other sites must say which stripes a record has reprieved, so that the returning site begins a reprieve of its own. That changes what the alarm trusts, and has not been tried.
