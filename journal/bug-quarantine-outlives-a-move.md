# A quarantine outlived the move of its volume

**Fixed.** After another site took a volume's share over, the donor counted that volume's quarantined stripes for good, through `reclaim resume` and three grace periods. Their bytes had been freed.

- **Found by** a test of moves between sites on real processes.
- **Cause:** the keeper reviews and erases only where most of the site's holders answer, and the site had none.
- **Fix:** it forgets such stripes once no node of the site has a slot of the volume. The site that took them finds them by its own audit.
- **Test:** `TestTheQuarantineForgetsOnlyWhatHasLeftTheSite` in healer/reclaim.
- **Cost:** their grace period begins again in the new site.
- **Left:** the quarantine now empties, but not always within the case's 45 s. Two runs had 12 and 6 of 1,200 stripes left then, and a third was empty after 54 s.
  The logs show a few stripes being quarantined a second time during the move, with a new grace period. That only delays their erasing, and its cause was not traced.
