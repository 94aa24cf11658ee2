# Packing a write-once bucket raised a false alarm a day later

**Fixed.** The copies that packing leaves in a write-once bucket wait a week for their erasure. The catalog forgets within a day why they are garbage. The next audit then took them for lost objects: with over 128 in a small site, the status warned `unreferenced-data`, and nothing left the quarantine until an operator ran `regrow reclaim resume`.

- **Found by:** reading what limits [such buckets](catalog-ceilings.md), and then a simulation with 160 copies. Other tests have grace periods that end before anything is pruned.
- **Cause:** the audit did not ask whether a stripe already had a reprieve.
- **Fix:** a stripe whose reprieve has been examined and found harmless is no suspect. Any other still goes into quarantine, and warns.
- **Test:** `TestThePackedCopiesOfWriteOnceObjectsRaiseNoAlarmWhileTheyWait` in test/sim/gc.
- **What remains:** each healer has its own reprieves. A standby that takes over after the log has forgotten them has none, and raises the alarm once. So do stripes beyond a site's 2 million reprieves.
