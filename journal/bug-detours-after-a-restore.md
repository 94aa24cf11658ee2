# After a restore with a rack dead, writes left out a sound site

**Fixed.** Gateways opened eight [detours](bug-healer-stops-writes.md) with no attack, so writes could go to three sites while four were up.

- **Found by:** testing on real processes, and then a simulation whose clients write throughout the restore.
- **Cause:** a write took 5 s without a volume for a healer's sabotage. But healers ask for volumes only once they are elected and have settled in, and a restore ends all their terms at once.
- **Fix:** after half of that time, the gateway opens the usual volumes unasked.
- **Cost:** during an attack, a few more volumes are opened in vain. They count towards the gateway's limit on openings.
- **Test:** `TestWritesGoToAllSitesAfterARestoreWithARackDead` in test/sim/restore.
