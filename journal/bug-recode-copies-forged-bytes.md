# Recoding made one node's forgery permanent

**Fixed.** One hostile node could have its forged bytes recoded onto all four sites, after which the good copies were erased, in a write-once bucket too.

- **How it showed:** A node changed its own copies of objects that were written while a site was out. With that node gone and the status healthy, 13 of 300
  objects had other bytes at every site.
- **Cause:** Recoding and CopyObject trusted the blocks' checksums, which a node can forge, and never used the MD5 in the catalog.
- **Fix:** A copy's source ends in an error unless it has that MD5, so a wrong copy never gets its last stripe. For a multipart object the parts' MD5s must add
  up to its ETag; where the catalog has not kept them, all parts are read once first. A trace has no hash, and is compared with the record. The write stays on
  three sites, with a warning in the log, until it reads right. Two things cannot be checked: a range that UploadPartCopy copies, and the place that a trace
  gives for a part which was recoded in an earlier pass.
- **Test:** `TestRecodingSpreadsNoForgedBytes` in test/forged_bytes_test.go, `TestForgedBytesAreNotCopied` in internal/gateway/recode, and
  `TestAWholeObjectWithOtherBytesIsNeitherReadNorCopied` in internal/gateway/s3.
- **Cost:** An MD5 of every byte that is copied. Recoding reads a multipart object of up to 256 extents twice.
- **Tried to break it:** A second engineer, who wrote none of it, looked for false alarms: empty, tiny, large and packed objects, and ones with empty parts,
  were restored from fragments, recoded, restored again and read. All matched. A trace could give a wrong place for a part sent in the last second before the
  completion, which is mended.

Changed test: the fixtures in recode_test.go had made-up MD5s and traces, and now have true ones.
