# A restore made a torn write current that no gateway could read

**Fixed.** After a restore of the map, a later restore of a catalog group could give a key a PUT that had got 503, in a volume that the map lacks. The key then gave 503, or 404 after one more restore, and its acknowledged version was in `regrow-set-aside`.

- **Found by:** seed 2003 of the [random histories](random-histories.md).
- **Cause,** as read from that run's log: a volume was still empty when the map was lost, so the restored map lacks it. A gateway that still had the old map wrote to it, and two nodes that had been off during the restore, and so were not sealed, took their copies.
  One copy is a whole small object, and a write with no verdict may become current.
- **Fix:** while the map is sound, a restore leaves out a write in a volume that the map lacks, if it is not on all its nodes and has no verdict. The report counts it among the malformed entries.
- **Tried to break it:** a second engineer read it, and found what remains.
- **What remains:** if the map lacks a volume with real data, as after `--accept-loss`, a write there that has lost both its verdict and a fragment is left out too. It could not be read before either. Its bytes stay, and a restore of the map and the group together finds them.
- **Test:** `TestATornWriteInAVolumeThatTheMapLacksIsLeftOut` in test/evidence_test.go.
- **Cost:** no time. Such a copy stays on its node, as before.
