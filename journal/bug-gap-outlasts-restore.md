# The gap of a deleted object outlasts the restore

**Open.** Between a rollback and its fence, repair can record a deleted object's stripe as lost. After the restore, the status still reports `lost-stripes` until `dead_after` has passed. Nothing is lost.

- **Found by:** [random history 7405](random-histories.md#after-those-fixes).
- **Cause:** as the logs had suggested. Some sites have freed the stripe, and the old catalog calls it alive, so those sites record a gap. No disk needs to fail.
  The restore drops the object, but the gaps are in the map, and a leading healer tries one again only after `Volume.RetryAfter`.

| tried, with three seeds each | healthy within a minute of the restore |
|---|---|
| the test as it is, with `dead_after` at an hour | 0 |
| `dead_after` at 20 s | 3 |
| the healers are restarted after the restore | 3 |

- **Fix to try:** make every gap due when a catalog group begins a new era. The healer's `fence.Watcher` sees that, and internal/healer/core needs an event for it.
  To confirm the history before recording a gap would prevent it, but one group that is down could then keep a repair from finishing.
- **Until then:** restart the healers after the restore. A new leader tries every gap at once.
- **Test:** `TestARestoreEndsTheGapOfADeletedObject` in test/sim/metadata, marked as expected to fail. It holds the fence off by hiding the nodes' tokens.
