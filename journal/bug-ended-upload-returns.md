# An upload came back empty after its object had been deleted

**Fixed.** A completion was committed, and the power failed before its verdict. The key was then deleted, and the stripes were freed. A restore opened the upload again without its parts, so a repeated completion got `InvalidPart` where `NoSuchUpload` was due. No object was lost.

- **Found by:** seed 7208 of the [random histories](random-histories.md).
- **Cause:** all that was left of the upload was the verdict that had begun it. The delete's verdict named the blobs that it released, and not their upload.
- **Fix:** a verdict that replaces or deletes a version also names the upload that made it.
- **Test:** `TestAnUploadWhoseObjectWasDeletedStaysClosedWithoutAVerdict` in test/sim/restore.
- **Cost:** 36 bytes in such a verdict.
