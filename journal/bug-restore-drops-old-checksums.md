# A restore drops the checksums that 0.1.0 took

**Fixed.** This is what happened. An object that 0.1.0 wrote after the last backup comes back from a restore without its `x-amz-checksum`. Its bytes, ETag and other headers are right. One that the backup has keeps its checksum.

- **Found by:** the [outside check](promise-checks.md), in about 300 reads after an upgrade and a restore with no backup.
- **Cause:** 0.1.0 kept the checksum of a PUT or a part only in the catalog. Later releases [name its algorithm](bug-restore-drops-part-checksums.md) in the label.
- **Why the nodes cannot mend it:** a PUT with a SHA-256, one with a CRC32 and one with no checksum left the same on the nodes. A restore could compute any of them, but cannot know which the client sent, and a record holds one.
  A guess would give most objects a checksum that they never had, and still not their own.
- **Fix:** each site [takes a backup](backups-cover-verdicts.md) as soon as a new release runs, and a restore that is given a backup of 0.1.0 fetches that one. With `--no-backup` it does so only once verdicts have been freed.
- **Test:** `TestAnObjectOfAnEarlierReleaseIsRestoredWithItsChecksum` in test/lab/release. The earlier test of that name asked for a checksum from a label alone, which no program could give. This one starts on disks that 0.1.0 wrote after its last backup, erases all metadata, and demands both checksums and both dates as 0.1.0 gave them.
