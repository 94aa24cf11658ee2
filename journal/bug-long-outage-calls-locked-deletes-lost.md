# A site that was out for over a day called a locked bucket's lawful deletes lost

**Fixed.** If versions of a bucket with Object Lock were deleted while a site was out, and it returned over a day later, `unreferenced-objects` named them. With enough of them, `unreferenced-data` stopped that site's erasing. Nothing was lost.

- **Found by:** a tester (a model), with 160 versions and clocks that leapt two days, in 2 of 2 runs. Packing a write-once bucket during the outage also raised `unreferenced-data`.
- **Cause:** The log of releases is pruned after a day, so the site asks the others whether they have freed the stripes. They keep such stripes for the [grace period](grace-period.md), and answered by their nodes' lists alone.
- **A second alarm behind it:** once its quarantine had ended, the site had only silence against the stripes. So it warned `erasing-write-once`, and waited for an operator.
- **Fix:** a site no longer says that it keeps a stripe whose reprieve has been found harmless. And two other sites' word that they have freed a stripe counts as its release.
  The returning site still has its own gateways' examination and its own reprieve, so what is locked or write-once still gets a whole period with a warning. One stolen healer is only one word.
- **Not chosen:** to keep the log for the grace period, which is seven times the rows and still ends.
- **Tests:** `TestASiteThatMissedADayOfALockedBucketsDeletesCallsNothingLost` and `TestASiteErasesTheLockedDeletesThatItMissedWithoutAWarning` in test/sim/gc.
- **Cost:** one call to each other site for each volume with such stripes, before they are examined. The returning site keeps them for two grace periods.
