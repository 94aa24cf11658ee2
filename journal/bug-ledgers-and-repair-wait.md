# Empty ledgers and repair waited for each other

**Fixed.** One copy of one small object had rotted beside the log, or holders came back on other disks after an accepted loss. The catalog stayed closed with every process running.

- **Found by:** a tester (a model), on real processes.
- **Cause:** the ledgers waited for that holder's repair, which stopped because it could not ask the catalog whether the stripe was alive.
- **Fix:** in a volume that takes the log, a stripe counts as alive while the catalog cannot be reached. `model/protocol.pml` already lets repair rebuild any stripe.
- **Tests:** `TestEmptyLedgersOpenOnceRepairHasMendedAnObjectBesideTheirLog` in test/sim/replay.
- **Cost:** during an outage of the catalog, repair may copy small objects that were deleted.
- **Limit:** a stripe that is listed and cannot be rebuilt still waits for the catalog, so it takes `regrow restore`.
