# One slow PUT stopped a group's pruning

**Fixed.** While one PUT trickled in, for up to a week, its catalog group kept the records of everyone's deletes for as long, and not for six hours.

- **How it showed:** Six days after 200 objects were deleted beside a slow write, 601 of their records were left.
- **Cause:** A group has one floor, behind which records are forgotten and writes are refused. It stopped at the first write that was still going.
- **Fix:** The floor passes such a write, and lists it in its value. Its marks are kept, and it may commit once, which takes it off the list. It also leaves the
  list for good if it falls silent, or a restore comes. The floor lists up to 500 writes, and waits only if more than that have run for six hours in one group.
  That also mends a rare refusal, when a page of marks ended between a slow write's tombstone and its renewal.
- **Test:** `TestOneSlowWriteDoesNotKeepEveryonesRecordsForAWeek` and `TestAWriteThatTheFloorHasPassed` in internal/meta/catalog/prune_test.go.
- **Cost:** The floor's value, which was empty, is new. 0.1.0 ignores it, so during an upgrade a PUT of over six hours at a gateway of that release can get 503.
- **Tried to break it:** A second engineer, who wrote none of it, went through late copies, burials, bundling, a restore's floor, the ends of pages and a pruner
  of 0.1.0. No buried or forgotten write can commit.
