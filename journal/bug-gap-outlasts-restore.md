# The gap of a deleted object outlasts the restore

**Fixed** by the ledgers, which answer nothing from an old state. This was the fault in 0.1.1. Between a rollback and its fence, repair can record a deleted object's stripe as lost. After the restore, the status still reports `lost-stripes` until `dead_after` has passed. Nothing is lost.

- **Found by:** [random history 7405](random-histories.md#after-those-fixes).
- **Cause:** as the logs had suggested. Some sites have freed the stripe, and the old catalog calls it alive, so those sites record a gap. No disk needs to fail.
  The restore drops the object, but the gaps are in the map, and a leading healer tries one again only after `Volume.RetryAfter`.

| tried, with three seeds each | healthy within a minute of the restore |
|---|---|
| the test as it is, with `dead_after` at an hour | 0 |
| `dead_after` at 20 s | 3 |
| the healers are restarted after the restore | 3 |

- **Test:** `TestARollbackLeavesNoGapOfADeletedObjectAndNothingToSetAside` in test/sim/metadata.
