# Repair completes the failed segments of a gateway that died

**Open.** In virtual time, 1.7 kB crossed the links for three sites that each hung and restarted. No data is at risk.

- **Found by:** reading what [an earlier fix](bug-failed-segments-cross-the-links.md) left, and then a simulation.
- **Cause:** a ledger deletes the failed attempts that its gateway's answer names. With no answer they stay until the next merge, and healers take them for a part of the log.
- **Test:** `TestASiteThatRestartsFetchesNoSegmentThatADeadGatewayLeft` in test/sim/outage, marked as expected to fail.
- **Fix:** none has been tried.
