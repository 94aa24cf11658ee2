# After a day switched off, deleted objects were called lost

**Fixed.** Objects that were deleted just before the cluster stopped were never freed. All sites warned of lost objects and stopped erasing, and the advised search put them into `regrow-set-aside`.

- **Found by:** a tester (a model), on real processes whose clocks were moved on by two days.
- **Cause:** pruning dropped the log of released stripes by age alone, and a gateway prunes within seconds of its start. One site that misses entries asks the others, but here all had.
- **Fix:** the log is kept for a day behind the saved place of the second-quickest site, and not behind the clock (`backlog.Counter.ForPruning`). Two sites are enough, since any other frees a stripe on their word. To wait for all would let one dead site fill the catalog. Two proved [too few](bug-two-quickest-sites-lack-the-stripe.md).
- **Test:** `TestDeletesThatNoHealerHasReadOutlastTwoDaysSwitchedOff`.
- **Cost:** two small reads for each site in each step of pruning. While fewer than two sites free anything, the log grows, and pruning looks again every 5 s. At first it rested for its usual ten minutes, which failed three older tests that wait for a trimmed log.
