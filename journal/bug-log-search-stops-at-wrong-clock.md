# One request under a wrong clock hid all earlier ones from `regrow log --since`

**Fixed.** If a gateway's clock was behind for one request, a search with `--since` found nothing from before that request, and showed no gap. That request was misdated too.

- **How it showed:** On real processes, with a clock that was set back by 10 minutes for one PUT, 3 times of 3.
- **Found by:** the checker of the promises.
- **Cause:** A search ended at the first entry that was too old, and entries were dated by the machine's clock.
- **Fix:** They are dated by the cluster's time. A gateway that has just started does not know that yet, and 0.1.0 did not use it, so a search also reads on past an early entry. A gap that is dated before the entry ahead of it is shown for the time until the next entry with a later date.
- **Tests:** `TestAnEntryThatIsDatedTooEarlyHidesNothing` and `TestEntriesAreDatedByTheClockThatIsGiven` in internal/gateway/logbook.
- **Cost:** A search with `--since` that finds fewer entries than its limit reads the whole log, up to 8 GiB on each gateway by default, as one without it always did.
- **Tried to break it:** A second tester measured the cost on real processes. A search with `--since 5m` of a 7.3 GiB log found its entry in 4 s, where 0.1.0 took 0.2 s. The files were in memory. A search is given 2 minutes, so by arithmetic a full log needs a disk that reads 70 MB/s. Wrong clocks were not tried again.
