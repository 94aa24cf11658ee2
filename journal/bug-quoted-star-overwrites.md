# Some conditions and checksums were ignored

**Fixed.** A PUT with `If-None-Match: "*"`, or with that header on a second line, overwrote the object that it was meant to protect.

- **How it showed:** The PUT got 200, although a GET took the same header for the wildcard. By hand we also saw second lines of `Cache-Control` and
  `Content-Encoding` dropped, an empty `If-Match` ignored, a copy with a wrong `x-amz-checksum-crc32` accepted, and a completion with an empty `uploadId`
  answered 200.
- **Cause:** The star was compared before its quotes were removed, and only a header's first line was read. Copies did not read checksum headers.
- **Fix:** The tag is unquoted first. After the signature is checked, the lines of a header are joined with commas, so a change with several tags is refused as
  a list is. An empty `If-Match` on a change gets 412. CopyObject and UploadPartCopy verify a checksum that comes with them.
- **Test:** `TestAQuotedStarProtectsAKeyAsAPlainOneDoes` and the three after it in internal/gateway/s3/header_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, sent seven headers twice, odd stars and empty tags. A header repeated with the same value was
  newly refused, which is mended.
