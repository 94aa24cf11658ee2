# A volume's first write stopped a restore

**Fixed.** If a volume's first write was cut short and a site was out, a restore or a re-forming went on only with `--accept-loss`.

- **How it showed:** "1 stripes cannot be decoded without the 6 nodes that do not answer".
- **Cause:** an empty slot was no witness, since it might be a lost disk.
- **Fix:** nodes say which disk they are on. An empty slot counts among the [witnesses](bug-restore-no-guard-for-merges.md) if that is the disk which the map last verified.
- **Test:** `TestAVolumesFirstWriteThatWasCutShortStopsNoRestore` in test/evidence_test.go.
- **Cost:** none.
- **Changed test:** `TestWritesThatWereCutShortDoNotStopAReform` no longer accepts the refusal. It waits for stripes in the place of two sleeps.
- **Tried to break it:** a second engineer, who wrote none of it, attacked the rule of witnesses that this shares, and [two holes](bug-restore-no-guard-for-merges.md) were mended. Random runs of losses then lost nothing. The changed test was found as strict.
