# Two ways of numbering parts

**Fixed.** For an upload with gaps in its part numbers, a client that followed GetObjectAttributes read another part's bytes.

- **How it showed:** The attributes listed parts 2, 3 and 7, while `GET ?partNumber=` counted 1, 2 and 3.
- **Cause:** The attributes gave the upload's numbers, and reads went by position.
- **Fix:** Both go by position.
- **Test:** `TestAttributesAndReadsNumberThePartsAlike` in internal/gateway/s3/multipart_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
