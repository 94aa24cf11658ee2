# After a blackout, a volume that could not yet be decoded did not wait for its holders

**Fixed.** No data was at risk.

- **Found by:** a soak of the simulations, on [seed 410901](seeds.md#seed-410901).
- **How it showed:** all sites lost power, and their racks returned one by one. A repair went on without two stripes that had "too few fragments", and 1 MB then crossed the links, with every disk intact.
- **Cause:** a job waited for returning nodes only if they would make its plan cheaper. One that had no plan at all did not wait. It could record its stripes as gaps and replace their holders with empty nodes.
  This is from that run's last warnings and the code. Three more runs on that seed sent only [kilobytes of the log](bug-deposits-cross-after-a-blackout.md), so the megabyte itself was never traced.
- **Fix:** such a job waits too (`healer/schedule/returning.go`). As before, it does so only if the expected nodes would give it a safe margin, and for at most `dead_after` from the last return.
- **Test:** `TestAVolumeThatCannotBeDecodedAwaitsItsReturningHolders`, which failed before the fix. It also checks that a job does not wait if too few nodes are expected.
- **Cost:** if the nodes never return, the volume's gaps are recorded up to `dead_after` later.
