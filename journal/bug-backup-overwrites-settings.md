# A loaded backup overwrote a sound map's pauses and drains

**Fixed.** If the map had been restored or re-formed since a backup, loading that backup paused repair again, and brought back or cancelled drains.

- **Found by:** a tester (a model).
- **Cause:** The catalog keeps a copy of the map's settings, and a copy of an earlier era is taken to mean that the map has just been restored. The backup brought its old copy along.
- **Fix:** The load drops that row, unless the map was rebuilt from nothing and still waits for its settings (`StoreOf`). Backups of the older format had that guard already. To put settings back only into such a map was considered, but a map that was rolled back and restored needs them too.
- **Cost:** If the map goes back while the log is lost, it keeps the settings of that time, even if the backup's are later.
- **Test:** `TestABackupLeavesASoundMapsSettingsAlone` in test/sim/replay.
