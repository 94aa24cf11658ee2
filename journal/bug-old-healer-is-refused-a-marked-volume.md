# A healer of 0.3.0 was refused a volume that another site had marked

**Fixed,** before any release had it. A healer of 0.3.0 does not know [`Unproven` and `Heirs`](evidence-of-the-end.md#the-swap), and drops them with any step. A member of 0.3.1 took that for a change of another site's share, so the healer could not repair the volume.

- **Found by:** reading. It takes a blind swap while nothing can be stored, and members that are newer than a healer. The upgrade's order excludes that, but going back does not.
- **Cause:** each site cleared only its own marks, although the proof is a later end of the log, which is no site's. `model/swap.pml` already had one prover for all.
- **Fix:** any site may clear all of a volume's marks, and each healer with a share does so. A site still sets only its own. The marks of a site that is out now go too.
- **Not chosen:** a fourth format, with no marks before `regrow upgrade finish`. It would keep old healers from dropping them, and keep [the deadlock](bug-swap-waits-for-the-log.md) until then.
- **Test:** `TestAnySiteMayClearAllMarksButChangeOnlyItsOwn`. No run had the program of 0.3.0 beside a marked volume.
- **Cost:** a healer of 0.3.0, or a stolen one, can clear marks without the proof. They matter only past the tolerances, and 0.3.0 had none.
