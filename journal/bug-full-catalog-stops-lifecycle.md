# A full catalog stopped the rule that would have emptied it

**Fixed.** A pass ended at the first delete marker that a full catalog refused, and began at the same key for ever. No old version after it was erased, and the rules could not be changed either.

- **Found by:** two testers (models), on real processes.
- **Cause:** `Expire` had a list of refusals to pass over, and any other failed the step.
- **Fix:** it is the other way round. Only a catalog that does not answer fails a step. Any other refusal is the item's own: the step reports it in `jobs.Progress.Skipped`, and goes on. The runner keeps the count and the first cause for the status, until a pass has none. Packing, recoding and encrypting do not report through this yet.
- **The rules:** a full catalog takes rules of up to 4 KiB, or no larger than the bucket's last. It takes no new bucket, so that room is bounded.
- **Tests:** `TestAPassGoesOnPastMarkersThatAFullCatalogRefuses`, `TestSkippedItemsAreShownUntilAPassHasNone` and `TestAFullCatalogTakesRulesThatNeedLittleNewRoom`.
- **Cost:** a marker that was skipped waits for the next day's pass.
