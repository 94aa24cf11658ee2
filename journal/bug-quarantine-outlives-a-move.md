# A quarantine outlived the move of its volume

**Fixed.** After another site took a volume's share over, the donor counted that volume's quarantined stripes for good, through `reclaim resume` and three grace periods. Their bytes had been freed.

- **Found by** a test of moves between sites on real processes.
- **Cause:** the keeper reviews and erases only where most of the site's holders answer, and the site had none.
- **Fix:** it forgets such stripes once no node of the site has a slot of the volume. The site that took them finds them by its own audit.
- **Test:** `TestTheQuarantineForgetsOnlyWhatHasLeftTheSite` in healer/reclaim.
- **Cost:** their grace period begins again in the new site.
