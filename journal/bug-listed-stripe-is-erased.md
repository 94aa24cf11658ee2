# Repair asked other sites for a stripe that had just been erased

**Fixed.** A rolling restart sometimes sent 252 bytes of repair between sites, for which its test's limit had been raised from 0 to 1,023. No data was at risk.

- **Found by:** `TestNodesThatRestartOneAfterAnotherAreNotDeadAndCostTheLinksNothing` with its old limit. A throw-away build logged each question that a worker put to another site.
- **How it showed:** one worker asked all nine far holders for one segment of the log, and each said "not here" in 28 bytes. The segment was an attempt that had missed the node as it restarted. The questions came at the minute when the ledgers erase old files.
- **Cause:** the healer [drops erased stripes](erased-in-mid-repair.md) from a job's runs. But a page that was still being listed or sifted is in no run, and that takes round trips between sites. An object's stripe is mostly caught by the catalog. The ledgers' files are not in it.
- **Fix:** a job also remembers what is erased while it waits for a page. The healer tells it when the erasing ends as well as when it begins, so a job that starts in between hears too.
- **Tests:** the script `a_stripe_is_erased_while_it_is_listed` in `healer/core`, which rebuilt the stripe before. The rolling restart's limit is 0 again.
- **Left:** a batch that its worker already has can still meet an erased stripe. Inside a site that takes milliseconds, and costs the links those 28 bytes for each far holder.
- **Cost:** none.
