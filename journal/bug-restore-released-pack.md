# A part that was sent twice lost its object

**Fixed.** After a rollback, a restore with a newer backup dropped a multipart object of which one part had been sent twice, and released its stripe.

- **How it showed:** a 404 for an acknowledged object, which the report did not count.
- **Cause:** the release of the first attempt named a stripe that another part shared. The restore took the backup's releases, but not its open uploads.
- **Fix:** a release does not count against a stripe that an open upload of the backup lists, nor against the parts of such an upload in a shared stripe. An upload whose trace is there and whose parts are not is counted as gone.
- **Test:** `TestARestoreKeepsAnObjectOfWhichAPartWasSentTwice` in test/evidence_test.go.
- **Cost:** none.
- **Tried to break it:** a second engineer, who wrote none of it, read it for every order of the log, the backup and the old copy, and found nothing.
