# GetObjectAttributes misspelt a composite checksum

**Fixed.** GetObjectAttributes gave a composite checksum with `-PARTS` after it, so a client's comparison failed on a sound object.

- **How it showed:** The attribute ended in `-2`. S3 gives plain base64 there, by a public report; nothing was run against S3.
- **Found by:** testing S3 clients on real processes.
- **Cause:** It was spelt as in HEAD.
- **Fix:** The suffix is left out there.
- **Tests:** `TestACompositeChecksumIsAnAttributeWithoutItsCount` in internal/gateway/s3.
- **Cost:** None.
