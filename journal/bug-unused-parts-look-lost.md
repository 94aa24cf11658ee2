# Thousands of unused parts looked like objects that the catalog had lost

**Fixed.** No data was at risk.

- **How it showed:** a key that may only add uploaded 4,500 parts, and completed the upload with the first. Every site then warned of `unreferenced-data`, advised a restore, and stopped erasing its quarantine.
- **Found by:** a tester of the S3 clients.
- **Cause:** a completion logged only the first 4,096 stripes of its unused parts as released, and deleted the parts' keys, so nothing explained the rest.
- **Fix:** the gateway logs the rest right after the commit, as it does the stripes of a failed write, and tries again if the group does not take them.
- **Test:** `TestACompletionReleasesAllUnusedPartsHoweverMany` in internal/meta/catalog.
- **Tried to break it:** Once, on real processes, four gateways at once completed an upload of 4,500 parts with two of them. After several audits the object was right, and there was no warning. By reading, the log may name a stripe that holds a used part too, but nothing that its owner lists is freed.
- **Cost:** one more write to the catalog for such a completion.
- **Limit:** if the gateway dies between the two writes, the rest are left to the audit and its quarantine, like those of any write whose gateway died. One transaction cannot name them all: an upload may have millions of stripes.
