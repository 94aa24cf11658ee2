# A restore drops the checksums that 0.1.0 took

**Open.** An object that 0.1.0 wrote after the last backup comes back from a restore without its `x-amz-checksum`. Its bytes, ETag and other headers are right. One that the backup has keeps its checksum.

- **Found by:** the [outside check](promise-checks.md), in about 300 reads after an upgrade and a restore with no backup.
- **Cause:** 0.1.0 kept the checksum of a PUT or a part only in the catalog. Later releases [name its algorithm](bug-restore-drops-part-checksums.md) in the label.
- **Why no fix is possible:** a PUT with a SHA-256, one with a CRC32 and one with no checksum left the same on the nodes. A restore could compute any of them, but cannot know which the client sent, and a record holds one.
  A guess would give most objects a checksum that they never had, and still not their own.
- **What to do:** take a backup after the upgrade. `CopyObject` onto the same key, with `x-amz-checksum-algorithm`, gives an object a checksum again.
- **Test:** `TestAnObjectOfAnEarlierReleaseIsRestoredWithItsChecksum` in internal/ops/recovery/bug_restore_drops_old_checksums_test.go, marked as expected to fail.
