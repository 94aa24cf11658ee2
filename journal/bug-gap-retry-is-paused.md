# A pause held back the stripes in a gap

**Fixed.** A stripe that had had too few fragments, and could be rebuilt again, went after all other repair, and a pause held it for ever.

- **How it showed:** `status` gave it a margin of -1, while its job was a chore with the full margin.
- **Cause:** The schedule did not look at a volume's gaps.
- **Fix:** A volume with a gap has a margin of -1, as in the status, and its job is no chore. It is not urgent, and is tried no more often than before, so a stripe that is really lost neither holds the head of the queue nor sends more bytes.
- **Test:** `TestAStripeInAGapIsRebuiltAlthoughRepairIsPaused` in internal/healer/core.
- **Cost:** The other repairs of such a volume also go first, and ignore a pause. A site does not rebalance while it keeps trying a gap.
- Changed test: the story `a_stripe_fails_for_now.txt` gains one line of log, "no repair is left", since trying a gap now counts as repair.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and ran it in 12 random clusters with drains, a death, a restart and a site that was cut off, half out or emptied. All healed.
