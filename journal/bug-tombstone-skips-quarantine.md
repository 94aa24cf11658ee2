# A healer could have objects erased, or hidden, that the catalog had lost

**Fixed.** If the catalog had lost some objects' records, one healer's certificate could have every site erase them at once, or keep the warning from being raised. The quarantine is there to prevent both.

- **How it showed:** five records were deleted. With the references kept, forged tombstones had all 12 fragments of each erased in seconds. Without the references, they ended in quarantine with no warning. A forged move of their slots erased them in either case.
- **Found by:** the [security review](security-review.md), by reading. The move was found by the author of this fix, by reading.
- **Cause:** a tombstone was taken for the record of a delete, although any healer can write one. And a former holder dropped whatever nothing referred to.
- **Fix:** a true delete is also in the log, which no healer can write, and every site frees what is logged. So a stripe with a tombstone that most of the site's nodes still have is quarantined as a whole one, with the warning.
  That waits until it is older than `abandon_after` and the site has carried out the volume's releases. Write-once stripes have their reprieve instead. A former holder hands a dead stripe to the new one if all the site's other positions have it too.
- **Not covered:** repair does not rebuild a stripe that has a tombstone. A site that had lost one of its fragments dropped the others after a forged move, which is [mended](bug-forged-moves-hide-lost-objects.md).
- **Test:** `TestAHealerNeitherErasesNorHidesLostObjects` in test/reclaim_test.go.
- **Tried to break it:** a tester of the core, on real processes, who found [false warnings during a drain](bug-drain-makes-deletes-look-lost.md). The warning now also needs the other sites' word.
  Slow and torn PUTs and 1,672 deletes, with nodes destroyed, paused and killed, sites cut off and healers killed, put nothing in quarantine. They found the changed test as strict.
- **Cost:** what a node has kept of deleted objects is listed on the site's other nodes before it is freed. A site that was away for longer than the log is kept quarantines more, and may warn.

Changed test: `TestFatesTellARecordedDeathFromMereSilence` expects the new fate `Disowned` for a deleted stripe with a tombstone. `Discarded` now means only a stripe that its write was committed without.
