# A node that kept freezing was never replaced

**Fixed.** A node that was frozen for 10 s of every 11 never came to count as dead.

- **How it showed:** Its account of absence stayed at zero after 60 times `dead_after`.
- **Cause:** The first poll that timed out was credited as presence, at double rate, and the wait of the poll that ended the freeze was not counted. Each freeze was let off about 10 s.
- **Fix:** The time that a poll waits for a silent node counts as absence, up to the poll's own limit, so a long pause of the healer adds no more than one poll does.
- **Test:** `TestAPeerThatIsFrozenMostOfTheTimeDies` in internal/cluster/health.
- **Cost:** A frozen node is dead about 3 s sooner, which is `dead_after` after it froze.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and ran it in 12 random clusters with drains, a death, a restart and a site that was cut off, half out or emptied. All healed.
