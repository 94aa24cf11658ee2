# The busiest disks were called slow when all had turned so

**Fixed.** With all of a site's disks 40 times slower, a heal left its targets in turn, and outlasted its estimate up to three times.

- **Found by:** `TestStatusNamesSaturatedDisksAndKnowsWhenTheyWillBeDone`, which failed on three or four of eight seeds, mostly with bytes moved off a target.
- **Cause:** a disk's access time is the median of its last 15 calls outside repair's turns. A target makes such calls and a helper hardly any, so the targets' figures rose while the site's median was still old.
- **Fix:** a disk is also held against the median of its peers' last three calls.
- **Test:** `TestTheBusiestDiskIsNotSlowWhenAllHaveJustTurnedSo`. On the same eight seeds the estimate was then off by 1.0 to 1.5, where it had been 1.3 to 3.1.
- **Cost:** one slow disk goes unnoticed while most of its peers' last calls were a fifth as slow. That was not timed.

The simulation still fails on seed 6 of 0 to 9, by a factor of 2.3 for 2. No node is called slow there, and it failed on that seed before. We did not find out why.
