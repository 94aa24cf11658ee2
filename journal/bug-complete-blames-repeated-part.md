# A repeated part failed a correct completion

**Fixed.** If a second copy of a part arrived while its upload was being completed, the completion got 400 `InvalidPart`, and clients then gave up the whole upload.

- **How it showed:** A retry or a hedge of a part, with the same bytes, committed while the completion stored its trace.
- **Cause:** The catalog compares the parts' stripes, and its refusal went straight to the client.
- **Fix:** The completion starts again, so the ETags decide. After five tries it gets `SlowDown`.
- **Test:** `TestAPartThatIsSentAgainUnchangedDoesNotFailTheCompletion` and `TestAPartThatChangesDuringTheCompletionFailsIt` in
  internal/gateway/s3/multipart_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
