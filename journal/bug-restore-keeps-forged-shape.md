# A restore of the map kept a forged shape

**Fixed.** After a volume's record had been given another code, `regrow restore --group map` kept that. A healer can forge it only in an etcd of the user's own.

- **Found by:** reading, and then a simulation.
- **Cause:** the restore read manifests only for volumes that had no record.
- **Fix:** a record yields if most slots, of several sites, have another shape in their manifests. Forged holders were already undone by that flag, which the steps after a theft now always use.
- **Test:** `TestARestoreOfTheMapUndoesForgedVolumes` in test/sim/security.
- **Cost:** such a restore reads one manifest of each volume.
