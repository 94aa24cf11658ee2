# A restore dropped the checksums of parts, and of some objects

**Fixed.** A part that was sent in the lost time came back without its `x-amz-checksum`, so a completion that named it, as the aws CLI's does, got `InvalidPart`. An object lost its own if it had no verdict, or that had been freed. The guide listed most of this among the limits.

- **Found by:** the author, for parts, by going through those limits for any that a design could mend. The outside check met the objects, after PUTs that had got no answer.
- **Cause:** only a verdict had the checksum. A label is stored before that is known.
- **Fix:** the label names the algorithm, and the restore takes the checksum as it reads the bytes. An empty object's is in its trace.
- **First attempt:** to read open uploads' parts once more, with the algorithm from the upload. That worked, but not for objects, and the label made it needless.
- **What remains:** what 0.1.0 wrote does not name it. A completion that names such a part's checksum gets `InvalidPart` until the part is sent again. The first attempt covered that, but it takes a restore during an upgrade, and loses nothing.
- **Tried to break it:** a tester of restores, on real processes, found that remainder. Gateways, healers and nodes of 0.1.0 read 39 objects with the new label and rebuilt a site of them, and a restore gave each its checksum. The changed test is as strict as it was. It and both new ones fail without the fix.
- **Test:** `TestAnUploadWithChecksumsGoesOnAfterARestore` in test/empty_test.go, and `TestARestoreGivesAnObjectItsChecksumWithoutAVerdict` in test/verdict_freeing_test.go.
- **Changed test:** `TestOnlyTheStripesChange` in internal/gateway/recode still compares a copy's whole label, and now demands the algorithm in it.
- **Cost:** 6 to 11 more bytes in each label of a write that has a checksum, which 0.1.0 ignores. A restore hashes such bytes twice, and reads again what an interrupted one of 0.1.0 had read.
