# Repair went round a weak disk on free links

**Fixed.** With `price_per_gb: 0`, repair read from other sites to spare a weak disk although `hour_worth` was 0, which broke promise 5.

- **How it showed:** The schedule took a detour whose price and worth were both zero.
- **Cause:** It asked only whether the price was at most the worth.
- **Fix:** A detour needs an `hour_worth` above zero. The warning for a weak disk advises at least 1.
- **Test:** `TestNoDetourIsTakenWhileAnHourIsWorthNothing` in internal/healer/schedule.
- **Cost:** On free links, set `hour_worth` to keep the old behaviour.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and ran it in 12 random clusters with drains, a death, a restart and a site that was cut off, half out or emptied. All healed.
