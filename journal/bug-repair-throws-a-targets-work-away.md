# Repair threw away what a target had got

**Fixed.** A target that was 200 ms late, or rebooted under `regrow maintenance`, lost its slot, and all of it crossed the links again. The meter read up to 2.0 and 2.4, where promise 5 allows 1.595.

- **Found by:** a tester (a model), on real processes.
- **Cause:** a slow target was left after any failed attempt, even a helper's restart. One in maintenance was left at its first missed poll, since it never dies. And whatever the reason for leaving, the next target began with nothing.
- **Fix, at the root:** if a job needs the links, the next target first copies what the former one has. That is the [salvage](../internal/healer/core/salvage.go) that already copied last fragments from former holders, so the protocol and the model are unchanged: a salvage proves nothing, and the job lists again after it. This also covers a target that is drained, turns read-only or runs out of room, and one that returns after it was left. A former target that is absent is waited for until `dead_after`. At first it was not, and a second tester (a model) read 1.87 on the meter by rebooting a drained one.
- **Fix, of the verdicts:** a slow target is left only if it has failed the job itself, or if two batches in a row were not delivered. One in maintenance that has got something is waited for until `dead_after`, as any other is.
- **Tests:** `TestWhatATargetHasGotCrossesNoLinkAgain`, and the stories `a_target_is_slow` and `a_target_is_in_maintenance`. The stories' `refuse` had answered a batch as if it were a swap, and now fails the batch. No story's output changed by that.
- **Cost:** a volume whose target is in maintenance can lack its fragment for `dead_after` longer, unless it is urgent. A job waits for the copy as for any helper, so a slow former target sets its pace.
- **What remains:** a repair that needs no link still starts again on a quicker target, if the slow one has under half. `rebuilt_bytes` counts those fragments twice, as it does those of a target that dies.
