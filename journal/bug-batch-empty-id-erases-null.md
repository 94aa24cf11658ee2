# An empty version id in a batch erased the current object

**Fixed.** In DeleteObjects an empty `VersionId` became a plain delete.

- **How it showed:** In a suspended bucket it erased the current bytes, which no request had named.
- **Found by:** testing S3 clients on real processes.
- **Cause:** An empty element was taken for an absent one.
- **Fix:** That key gets an error, as in a single DELETE. S3 refuses it too, by the reports in wal-g's pull request 2549 and amazonka's issue 160. A copy's source with an empty `?versionId=` gets 400.
- **Tests:** `TestAnEmptyVersionIDNamesNoVersion` in internal/gateway/s3.
- **Changed tests:** `TestEachVersionIsReadAndDeletedByItsID` made its plain batch delete with an empty id. It now leaves the id out.
- **Cost:** None.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
