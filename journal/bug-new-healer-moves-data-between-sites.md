# With five sites, a healer's restart moved data over the links

**Fixed.** A site that was 84% as full as the mean took nothing, as the manual says, until its leading healer restarted. It then filled itself to 95%. At full size that is hundreds of terabytes, set off by a rolling upgrade.

- **Found by:** a tester (a model), on real processes.
- **Cause:** whether a site was filling was known only to its leader, so [each new one assumed that it was](takeovers.md).
- **Fix:** it is among the `Waits` that a leader hands on.
- **Test:** `TestANewHealerMovesNothingIntoASiteThatIsFullEnough`.
- **Cost:** a site that is past 75% and still filling stops there if that record is lost, as when its healers come from 0.3.0 or the map is restored.
