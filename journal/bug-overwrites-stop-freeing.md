# Steady overwrites stopped the freeing of verdicts, and hid orphans

**Fixed.** While clients overwrote or deleted without a pause, no verdict was freed and no unreferenced stripe was examined. Lost objects would then have gone unnamed.

- **Found by:** a lab under 12 or more overwrites a second.
- **Cause:** a round of the log of releases ended when a read found nothing new, and each read went up to the present. Freeing a page takes a few round trips, by which time the log had more. Only the end of a round told the audit and the quarantine how far the log had been followed.
- **Fix:** a round goes up to the time at which it began.
- **Measured:** at 30 overwrites a second with a lab's short timers, on a busy machine. Before (one run), a site's stripes of verdicts rose by about 65 a second to 4,764 after 70 s, and three orphans showed only once the clients had rested. After (two runs), they levelled off between 2,300 and 3,200, and in one run an orphan was quarantined and let go under load.
- **Test:** `TestSteadyOverwritesHoldBackNoVerdictAndHideNoOrphan` in test/sim/gc. Its first form made the orphan before the load was steady, and the old code found it too.
