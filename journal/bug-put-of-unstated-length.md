# A PUT stored other bytes than were meant

**Fixed.** A hand-made PUT with no length, or with framing or a hash that did not fit its body, got 200 and replaced the object with an empty or garbled one.

- **How it showed:** `curl -X PUT URL` with the file forgotten emptied the object. `aws-chunked` framing under `UNSIGNED-PAYLOAD` was stored as data. A
  presigned URL that signed a hash took an empty body.
- **Cause:** A missing length counted as zero. The decoded length was read only for signed chunks, and a presigned request's hash only if it had a body.
- **Fix:** PutObject and UploadPart get 411 without a length, and 400 if `x-amz-decoded-content-length` is not what would be stored. A signed hash is checked
  for an empty body too.
- **Test:** `TestAPutIsStoredAsItWasMeantOrRefused` and `TestAPartMustStateItsLengthToo` in internal/gateway/s3/body_test.go.
- **Cost:** An empty object needs `Content-Length: 0`, as with S3.
- **Tried to break it:** A second engineer, who wrote none of it, tried streaming headers with no body, a trailer with no decoded length, and empty objects and
  parts. Each was refused or stored as meant.
