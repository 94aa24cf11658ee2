# A listing of versions started again

**Fixed.** After a `version-id-marker` that had been erased, a listing repeated the key's newer versions.

- **How it showed:** A job that keeps the newest three versions saw them twice, and erased them too.
- **Found by:** testing S3 clients on real processes.
- **Cause:** Nothing says where an erased version was, and `resume` chose to repeat rather than to skip.
- **Fix:** Such a marker gets 400, which names `NextVersionIdMarker`. If the key has no version left, the listing goes on with the next key.
- **Not chosen:** An id has a time, but that of its write's start. So it gives no sure place.
- **Tests:** `TestAListingDoesNotGoOnFromAVersionThatIsGone` in internal/gateway/s3.
- **Cost:** A client that makes its own markers from ids which it erases gets an error.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
