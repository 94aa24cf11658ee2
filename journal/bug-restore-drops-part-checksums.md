# An upload with checksums could not be completed after a restore

**Fixed.** A part that was sent in the lost time came back without its `x-amz-checksum`, so a completion that named it, as the aws CLI's does, got `InvalidPart`. The guide listed that among the limits.

- **Found by:** the author, by going through those limits for any that a design could mend.
- **Cause:** a part has no verdict, and its label is stored before its checksum is known.
- **Fix:** the upload's record or verdict has the algorithm. The restore reads such parts once more, and takes the checksum itself.
- **What remains:** if the upload named no algorithm, a checksum that came with a part is still lost. A completion that gives only ETags works.
- **Test:** `TestAnUploadWithChecksumsGoesOnAfterARestore` in test/empty_test.go.
- **Cost:** that second read, of the lost time's parts of uploads that are still open.
