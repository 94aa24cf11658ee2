# A 304 called every object XML

**Fixed.** A 304 carried `Content-Type: application/xml`, which a cache in front of the archive may copy onto the image that it keeps.

- **How it showed:** A conditional GET of a TIFF.
- **Cause:** A 304 was written as any other error is.
- **Fix:** It has no content type, and has the object's `Cache-Control` and `Expires`.
- **Test:** `TestNotModifiedMisdescribesNoObject` and `TestNotModifiedSaysHowLongToKeepTheObject` in internal/gateway/s3/header_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
