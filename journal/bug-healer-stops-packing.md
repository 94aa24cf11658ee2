# A healer that closes every volume stops all packing

**Open.** Clients' writes go round its site, but small objects stay whole copies until that healer is removed. Nothing is lost.

- **Found by:** a simulation, which was written because [an earlier fix](bug-healer-buries-copies.md) had no test of packing.
- **Cause:** packing and recoding take no [detour](bug-healer-stops-writes.md) (`mayDetour`). Recoding needs the fourth site, but a pack can be made on three.
- **Test:** `TestAHealerThatClosesEveryVolumeStopsNoPacking` in test/sim/security, marked as expected to fail.
- **What a fix needs:** a detour for a new pack, but not for one that recoding moves to four sites, which is written by the same call. It was not tried.
