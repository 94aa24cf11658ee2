# A healer that closed every volume stopped all packing

**Fixed.** Clients' writes went round its site, but small objects stayed whole copies until that healer was removed. Nothing was lost.

- **Found by:** a simulation, which was written because [an earlier fix](bug-healer-buries-copies.md) had no test of packing.
- **Cause:** recoding and packing took no [detour](bug-healer-stops-writes.md). Recoding needs the fourth site, but a pack can be made on three.
- **Fix:** a new pack takes a detour after 5 s with no volume, or once six volumes were sealed under it. Unlike a client's write, it takes none for silent nodes, or because another write has.
  A pack that recoding moves to four sites takes none at all (`WidenPack`).
- **Tests:** `TestAHealerThatClosesEveryVolumeStopsNoPacking` in test/sim/security, unchanged but for its mark, and `TestAPackOutwaitsOrdinaryFaults` in internal/gateway/object.
- **Cost:** what is packed during an attack crosses the links once more afterwards, and each such pack waits 5 s.
- **Left:** [recoding and moves](bug-healer-stops-recoding.md). Packs, like writes, take no detour [until an upgrade is finished](bug-unfinished-upgrade-lacks-fixes.md).
