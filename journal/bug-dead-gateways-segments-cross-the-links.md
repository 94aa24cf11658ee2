# Repair completes the failed segments of a gateway that died

**Open.** In virtual time, 1.7 kB crossed the links for three sites that each hung and restarted. No data is at risk.

- **Found by:** reading what [an earlier fix](bug-failed-segments-cross-the-links.md) left, and then a simulation.
- **Cause:** a ledger deletes the failed attempts that its gateway's answer names. With no answer they stay until the next merge, and healers take them for a part of the log.
- **Test:** `TestASiteThatRestartsFetchesNoSegmentThatADeadGatewayLeft` in test/sim/outage, marked as expected to fail.
- **Fix:** none has been tried. Two were weighed on paper. A ledger could delete every partial copy of a file that is whole elsewhere, but two ledgers may store one name, and each could then delete the copy that the other keeps.
  A healer could look for the name in the other volumes before it fetches, but those questions would take more of the links than the segment does.
